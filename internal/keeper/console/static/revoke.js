// Revoking takes two steps, since it is for good, and since revoking a mistyped id would succeed.

import { apply, call, findKey, hex, sleep } from "./api.js";
import { $, failure, h, hintText, show, span } from "./dom.js";
import { regions } from "./regions.js";

const BOUND = 2000; // no region allows a call sent this long after a revocation is saved

export function setUpRevoke() {
  const form = $("#revoke"), box = form.elements.key;
  withdrawOnEdit(form);
  form.onsubmit = async (event) => {
    event.preventDefault();
    const text = box.value, key = await findKey(text).catch((error) => ({ error }));
    if (box.value !== text) return; // it was edited meanwhile
    if (!key.error) {
      box.value = key.id; // so that a key is not left on the screen
      offerRevocation(form, () => targetOf(key), describe(key), key.tenant ? "Revoke for good" : "Revoke anyway");
    } else if (key.error.code) { // the keeper may do better by the time of the click
      box.value = "";
      offerRevocation(form, () => findKey(text).then(targetOf), h("p.error", `Not looked up: ${key.error.message}`), "Revoke anyway");
    } else {
      show(form, failure(key.error));
    }
  };
}

// withdrawOnEdit clears a form's offer or result once the form no longer shows what that was for.
export function withdrawOnEdit(form) {
  form.oninput = () => show(form);
}

function describe({ id, name, hint, tenant, scopes = [], revoked }) {
  if (!tenant) return h("p.error", "No tenant has this key. Is it the right one, with nothing around it?");
  return h("p", "A key of ", h("strong", tenant), scopes.length > 0 && ` with ${scopes.join(", ")}`, revoked ? ", already revoked: " : ": ",
    [name, hint && hintText(hint), `id ${id}`].filter(Boolean).join(", "), ".");
}

const targetOf = ({ id, tenant, readings }) => ({
  changes: readings.map((id) => ({ revokeKey: { id } })),
  subject: tenant && "this key",
  name: tenant && `Key ${id} of ${tenant}.`,
});

// offerRevocation shows a button in a form, which saves a revocation. findTarget gives its changes, a sentence that names
// what they refuse, and a subject such as "this key". Those two are left out if the changes are known to match nothing.
export function offerRevocation(form, findTarget, note, label) {
  offer({ form, findTarget, id: hex(crypto.getRandomValues(new Uint8Array(16))) }, note, label);
}

function offer(revocation, note, label) {
  const button = h("button.danger", { type: "button" }, label);
  button.onclick = () => revoke(revocation);
  $(".result", revocation.form).replaceChildren(h("div.title", note, button));
}

async function revoke(revocation) {
  const { form, findTarget } = revocation;
  form.inert = true;
  show(form, h("p", "Saving…"));
  try {
    revocation.changes = (revocation.target ??= await findTarget()).changes;
    await follow(revocation, await apply(revocation));
  } catch (error) {
    const outcome = !revocation.target ? "Nothing was sent, since the key could not be looked up:"
      : revocation.mayBeSaved ? "Unknown: it may be saved, and trying again is safe." : "Rejected:";
    offer(revocation, h("p.error", `${outcome} ${error.message}`), "Try again");
  }
  form.inert = false;
}

// follow turns each region green as its gates report the version, until the keeper has the last word.
async function follow({ form, target: { subject, name } }, version) {
  if (!subject) return show(form, h("p.error", `Saved at v${version}, but that revoked 0 keys. The key that you meant may still work.`));
  const start = performance.now(), elapsed = () => performance.now() - start;
  const tiles = new Map(regions.map((r) => [r.name, { text: "waiting" }]));
  const draw = (...sentences) => show(form,
    h("ul.tiles", [...tiles].map(([name, { tone = "", text }]) => h(`li.${tone}`, h("strong", name), text))),
    h("p", `Saved at v${version}. `, sentences));

  let answer;
  call("Enforce", { version }, 2 * BOUND).catch(() => sleep(BOUND - elapsed())).then((a) => (answer = a ?? {}));
  for (; !answer; await sleep(30)) {
    for (const { name, gates } of regions) {
      if (gates.length && gates.every((g) => BigInt(g.version ?? 0) >= BigInt(version))) tiles.set(name, { tone: "good", text: "applied" });
    }
    draw("Waiting for every gate…");
  }
  const byRegion = Map.groupBy(answer.gates ?? [], (g) => g.name.split("/")[0]);
  for (const name of new Set([...tiles.keys(), ...byRegion.keys()])) {
    const gates = byRegion.get(name);
    if (gates?.every((g) => g.applied)) tiles.set(name, { tone: "good", text: span(Math.max(...gates.map((g) => g.afterMs ?? 0))) });
    else if (gates || !tiles.get(name).tone) tiles.set(name, { tone: "warn", text: "no lease" });
  }
  draw(h("strong", `No gate can allow ${subject} now (${span(answer.waitedMs ?? elapsed())}).`), " ", name);
}
