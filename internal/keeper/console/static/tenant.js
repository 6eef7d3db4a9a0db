// One tenant's page: its plan, usage, limits, keys and rules. It is all that the tenant's own token sees.

import { apply, call, hex, poll } from "./api.js";
import { $, bar, failure, h, hintText, number, show, table } from "./dom.js";
import { creditsLeft, ruleText, terms } from "./policy.js";
import { watchUsage } from "./usage.js";

const EVERY = 5000, PAGE = 20, MOST = 1000;

export function showTenant(tenant, me) {
  document.title = `${tenant} · Tollgate`;
  watchHeading(tenant, me);
  watchUsage(tenant);
  watchLimits(tenant);
  watchList($("#keys"), "ListKeys", "keys", tenant, (keys) => table(["Id, name and scopes", "State", "Made", "Last used"], keys.map(keyRow)));
  watchList($("#rules"), "ListRules", "rules", tenant, (rules) => rules.map(ruleText));
}

function watchHeading(id, me) {
  const panel = $("#tenant"), button = (spec, text, onclick) => Object.assign(h(spec, text), { onclick });
  let tenant, unread; // the latest answer, and why there is no later one
  let edit = { state: "idle" }; // or confirming, saving, or failed, with its request and error
  function become(next) {
    edit = next;
    draw();
  }
  async function refresh() {
    const { tenants: [first] = [] } = await call("ListTenants", { prefix: id, pageSize: 1 }); // an id comes before all that begin with it
    if (first?.id !== id) throw new Error("There is no such tenant.");
    [tenant, unread] = [first, undefined];
    draw();
  }
  function failed(error) {
    unread = error;
    draw();
  }
  async function save(request) {
    become({ state: "saving" });
    try {
      await apply(request);
    } catch (error) {
      return become({ state: "failed", request, error });
    }
    await refresh().catch(failed);
    become({ state: "idle" });
  }
  const change = (kind) => () => save({ id: hex(crypto.getRandomValues(new Uint8Array(16))), changes: [{ [kind]: { id } }] });
  const controls = {
    idle: () => !unread && (tenant.suspended ? button("button", "Resume", change("resumeTenant")) : button("button", "Suspend", () => become({ state: "confirming" }))),
    confirming: () => [button("button.danger", "Deny all of its calls", change("suspendTenant")), button("button", "Cancel", () => become({ state: "idle" }))],
    saving: () => h("span.hint", "Saving…"),
    failed: () => [button("button", "Try again", () => save(edit.request)), button("button", "Dismiss", () => become({ state: "idle" }))],
  };
  function draw() {
    const maySuspend = ["ROLE_ADMIN", "ROLE_ON_CALL"].includes(me.role);
    show(panel, h("div.title", h("h2", id), !unread && standing(tenant), maySuspend && controls[edit.state]()),
      edit.error && h("p.error", edit.request.mayBeSaved ? "The change may or may not be saved: " : "The change was refused: ", edit.error.message),
      unread && failure(unread));
  }
  poll(EVERY, refresh, failed);
}

const standing = ({ plan, suspended, allowByDefault, anonymous, home, parent }) => [
  h(`span.pill.${suspended ? "bad" : "good"}`, suspended ? "suspended" : "active"),
  h("p", plan ? ["On the plan ", h("strong", plan)] : "On no plan", allowByDefault ? " · allows what no rule forbids" : " · allows only what a rule permits",
    anonymous && " · has the calls with no key", home && ` · has its home in ${home}`, parent && ` · also pays the limits of ${parent}`),
];

function watchLimits(tenant) {
  const panel = $("#limits");
  poll(EVERY, async () => {
    // The limits are worth showing even if the gates cannot say what is spent.
    const [{ limits = [] }, { windows = [] }] = await Promise.all([
      call("ListLimits", { tenant, includePlan: true, pageSize: MOST }), call("Quota", { tenant }).catch(() => ({}))]);
    const row = (l) => limitRow(l, windows.find((w) => w.name === l.name && !w.per));
    const rows = [...limits.map(row), ...windows.filter((w) => w.parent).map((w) => limitRow(parentsLimit(w), !w.per && w || undefined))];
    show(panel, rows.length ? table(["Name", "Limit", "From", "", "Spent now", "Refused with room today"], rows) : h("p.hint", "It has no limit."));
  }, (error) => show(panel, failure(error)));
}

// A child is told only how its parent's limits stand, so their terms are read from that.
const parentsLimit = (w) => ({ ...w, forever: Boolean(w.balance), calendarMonth: !w.burst && w.windowSeconds > 86400 });

function limitRow(l, window) {
  const known = window && !l.burst, spent = Number(window?.spent ?? 0); // a bucket has no window to spend
  const lost = ["forfeited", "unreachable"].filter((part) => known && window[part]);
  const lostUnits = lost.reduce((sum, part) => sum + Number(window[part]), 0);
  return h("tr",
    h("td.name", l.name),
    h("td.wrap", terms(l)),
    h("td.hint", l.parent ? `parent ${l.parent}` : l.plan ? `plan ${l.plan}` : "its own"),
    h("td", known && !l.open && bar({ share: spent / (window.limit ?? 1), forfeited: lostUnits / (window.limit ?? 1) })),
    h("td", known ? number(spent) : "–", window?.balance && h("p", h("strong", creditsLeft(window))), lost.map((part) => h("p.error", `${number(window[part])} ${part}`)),
      known && window.granted && h("p.hint", `${number(window.granted)} granted back`)),
    h("td", window ? number(Number(window.refusedWithRoomToday ?? 0)) : "–"));
}

// watchList shows the first page of one of a tenant's lists, and more on request.
function watchList(panel, method, field, tenant, draw) {
  const failed = (error) => show(panel, failure(error));
  let wanted = PAGE;
  async function refresh() {
    const items = [];
    let pageToken;
    do {
      const page = await call(method, { tenant, pageSize: wanted - items.length, pageToken });
      items.push(...(page[field] ?? []));
      pageToken = page.nextPageToken;
    } while (pageToken && items.length < wanted);
    const more = h("button", "Show more");
    more.onclick = () => { wanted = Math.min(4 * wanted, MOST); refresh().catch(failed); };
    show(panel, items.length ? draw(items) : h("p.hint", `It has no ${field}.`),
      pageToken && (wanted < MOST ? more : h("p.hint", `These are the first ${number(MOST)}. The command line lists them all.`)));
  }
  poll(EVERY, refresh, failed);
}

function keyRow({ key: { id, name, hint, scopes = [], expiresAt }, revoked, maybeRevoked, createdAt, lastUsed, lastUseUnknown }) {
  const day = (time) => time?.slice(0, 10);
  const [tone, state] = revoked ? ["bad", "revoked"] : Date.parse(expiresAt) < Date.now() ? ["warn", "expired"] : maybeRevoked ? ["warn", "maybe revoked"] : ["good", expiresAt ? `until ${day(expiresAt)}` : "active"];
  return h("tr",
    h("td.wrap", h("p.detail", id), h("p", name, hint && h("span.detail", ` ${hintText(hint)}`)), h("p.detail", scopes.join(" "))),
    h("td", h(`span.pill.${tone}`, state)),
    h("td.hint.day", day(createdAt) ?? "–"),
    h("td.hint.day", day(lastUsed) ?? (lastUseUnknown ? "unknown" : "not seen")));
}
