// Revoking takes two steps, since it is for good, and since revoking a mistyped id would succeed.

import { call, findKey, hex, sleep } from "./api.js";
import { $, failure, h, show, span } from "./dom.js";
import { regions } from "./regions.js";

const BOUND = 2000; // no region allows a call sent this long after a revocation is saved

export function setUpRevoke() {
  const form = $("#revoke");
  form.onsubmit = async (event) => {
    event.preventDefault();
    try {
      const key = await findKey(form.elements.key.value);
      form.elements.key.value = key.id; // so that a key is not left on the screen
      const changes = (key.readings ?? [key.id]).map((id) => ({ revokeKey: { id } }));
      offerRevocation(form, changes, describe(key), key.tenant ? "Revoke for good" : "Revoke anyway", "this key");
    } catch (error) {
      show(form, failure(error));
    }
  };
}

function describe({ tenant, scopes = [], revoked, error }) {
  if (error) return h("p.error", `Not looked up: ${error.message}`);
  if (!tenant) return h("p.error", "No tenant has this key. Is it the right one? A JWT is revoked by its jti or its subject.");
  return h("p", "A key of ", h("strong", tenant), scopes.length > 0 && ` with ${scopes.join(", ")}`, revoked ? ", already revoked." : ".");
}

// offerRevocation shows a button in a form, which saves some changes. subject names what they refuse, as in "this key".
export function offerRevocation(form, changes, note, label, subject) {
  offer({ form, changes, subject, id: hex(crypto.getRandomValues(new Uint8Array(16))) }, note, label);
}

function offer(revocation, note, label) {
  const button = h("button.danger", { type: "button" }, label);
  button.onclick = () => revoke(revocation);
  $(".result", revocation.form).replaceChildren(h("div.title", note, button));
}

async function revoke(revocation) {
  const { form, changes, id } = revocation;
  form.inert = true;
  show(form, h("p", "Saving…"));
  try {
    const { version } = await call("Apply", { id, changes });
    await follow(revocation, version);
  } catch (error) {
    const unknown = ["unavailable", "deadline_exceeded", "canceled"].includes(error.code);
    offer(revocation, h("p.error", unknown ? "Unknown: it may be saved. Trying again is safe." : `Rejected: ${error.message}`), "Try again");
  }
  form.inert = false;
}

// follow turns each region green as its gates report the version, until the keeper has the last word.
async function follow({ form, subject }, version) {
  const start = performance.now(), elapsed = () => performance.now() - start;
  const tiles = new Map(regions.map((r) => [r.name, { text: "waiting" }]));
  const draw = (sentence) => show(form,
    h("ul.tiles", [...tiles].map(([name, { tone = "", text }]) => h(`li.${tone}`, h("strong", name), text))),
    h("p", `Saved at v${version}. `, sentence));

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
  draw(h("strong", `No gate can allow ${subject} now (${span(answer.waitedMs ?? elapsed())}).`));
}
