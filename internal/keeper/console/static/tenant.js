// One tenant's page: its plan, usage, limits, keys and rules. It is all that the tenant's own token sees.

import { call, hex, poll } from "./api.js";
import { $, bar, failure, h, number, show, table } from "./dom.js";
import { ruleText, terms } from "./policy.js";
import { watchUsage } from "./usage.js";

const EVERY = 5000, PAGE = 20, MOST = 1000;

export function showTenant(tenant, me) {
  document.title = `${tenant} · Tollgate`;
  watchHeading(tenant, ["ROLE_ADMIN", "ROLE_ON_CALL"].includes(me.role));
  watchUsage(tenant);
  watchLimits(tenant);
  watchList($("#keys"), "ListKeys", "keys", tenant, (keys) => table(["Id", "Name", "Scopes", "State", "Made", "Last used"], keys.map(keyRow)));
  watchList($("#rules"), "ListRules", "rules", tenant, (rules) => rules.map(ruleText));
}

function watchHeading(id, maySuspend) {
  const panel = $("#tenant"), failed = (error) => show(panel, h("h2", id), failure(error));
  let confirming = false;
  async function refresh() {
    const { tenants: [tenant] = [] } = await call("ListTenants", { prefix: id, pageSize: 1 }); // an id comes before all that begin with it
    if (tenant?.id !== id) throw new Error("There is no such tenant.");
    if (!confirming) draw(tenant);
  }
  function draw(tenant) {
    const { plan, suspended, allowByDefault, anonymous, home } = tenant, button = (spec, text, onclick) => Object.assign(h(spec, text), { onclick });
    const ask = (on) => () => { confirming = on; draw(tenant); };
    const change = (kind) => async () => {
      confirming = false;
      const request = { id: hex(crypto.getRandomValues(new Uint8Array(16))), changes: [{ [kind]: { id } }] };
      await call("Apply", request).then(refresh).catch(failed);
    };
    show(panel, h("div.title",
      h("h2", id),
      h(`span.pill.${suspended ? "bad" : "good"}`, suspended ? "suspended" : "active"),
      h("p", plan ? ["On the plan ", h("strong", plan)] : "On no plan", allowByDefault ? " · allows what no rule forbids" : " · allows only what a rule permits",
        anonymous && " · has the calls with no key", home && ` · has its home in ${home}`),
      maySuspend && (suspended ? button("button", "Resume", change("resumeTenant"))
        : confirming ? [button("button.danger", "Deny all of its calls", change("suspendTenant")), button("button", "Cancel", ask(false))]
        : button("button", "Suspend", ask(true)))));
  }
  poll(EVERY, refresh, failed);
}

function watchLimits(tenant) {
  const panel = $("#limits");
  poll(EVERY, async () => {
    // The limits are worth showing even if the gates cannot say what is spent.
    const [{ limits }, { windows = [] }] = await Promise.all([
      call("ListLimits", { tenant, includePlan: true, pageSize: MOST }), call("Quota", { tenant }).catch(() => ({}))]);
    const row = (l) => limitRow(l, windows.find((w) => w.name === l.name && !w.per));
    show(panel, limits ? table(["Name", "Limit", "From", "", "Spent now", "Refused with room today"], limits.map(row)) : h("p.hint", "It has no limit."));
  }, (error) => show(panel, failure(error)));
}

function limitRow(l, window) {
  const only = [l.per && `per ${l.per} in each ${l.scope}`, l.method, ...(l.methods ?? []), l.pathPrefix, l.path,
    l.key && (l.key.includes("/") ? l.key : `key ${l.key.slice(0, 8)}…`), l.costFromCall && "by each call's cost",
    l.waitMs && `waits up to ${l.waitMs} ms`, l.shadow && "in shadow"].filter(Boolean);
  const known = window && !l.burst, spent = Number(window?.spent ?? 0); // a bucket has no window to spend
  return h("tr",
    h("td.name", l.name),
    h("td.wrap", terms(l), " ", h("span.detail", only.join(" "))),
    h("td.hint", l.plan ? `plan ${l.plan}` : "its own"),
    h("td", known && bar({ share: spent / l.limit })),
    h("td", known ? number(spent) : "–"),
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

function keyRow({ key: { id, name, hint, scopes = [], expiresAt }, revoked, createdAt, lastUsed, lastUseUnknown }) {
  const day = (time) => time?.slice(0, 10);
  const [tone, state] = revoked ? ["bad", "revoked"] : Date.parse(expiresAt) < Date.now() ? ["warn", "expired"] : ["good", expiresAt ? `until ${day(expiresAt)}` : "active"];
  return h("tr",
    h("td.detail", id),
    h("td.name", name, hint && h("span.detail", ` …${hint}`)),
    h("td.wide.detail", { title: scopes.join(" ") }, scopes.join(" ")),
    h("td", h(`span.pill.${tone}`, state)),
    h("td.hint", day(createdAt) ?? "–"),
    h("td.hint", day(lastUsed) ?? (lastUseUnknown ? "unknown" : "not seen")));
}
