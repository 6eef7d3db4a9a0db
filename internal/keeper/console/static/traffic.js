// What the gates are deciding. They report every few seconds, so this trails the leases.

import { call, poll } from "./api.js";
import { $, bar, failure, h, number, show, table, tenantLink } from "./dom.js";

const EVERY = 2000, TENANTS_SHOWN = 6, LIMITED = ["limit_reached", "share_empty", "too_many_open"];
let regions; // by name; unset while the traffic is not known

export function watchTraffic() {
  const panel = $("#refused");
  poll(EVERY, async () => {
    const traffic = await call("Traffic"), refused = traffic.mostRefused?.slice(0, TENANTS_SHOWN);
    regions = new Map(traffic.regions?.map((r) => [r.region, r]));
    show(panel, refused ? table(["Tenant", "Why", "Calls"], refused.map(row)) : h("p.hint", "No tenant's call has been refused."));
  }, (error) => {
    regions = undefined;
    show(panel, failure(error));
  });
}

const sum = (numbers) => numbers.reduce((total, n) => total + Number(n), 0);

function row({ tenant, reasons }) {
  const sorted = Object.entries(reasons).sort((a, b) => b[1] - a[1]);
  return h("tr",
    h("td.name", tenantLink(tenant)),
    h("td.wrap", sorted.map(([reason, n]) => h(`span.pill.${LIMITED.includes(reason) ? "limit" : "deny"}`, `${reason} ${number(n)}`))),
    h("td", number(sum(Object.values(reasons)))));
}

// A latency is the upper bound of a histogram's bucket.
const latency = (s) => (!s ? "–" : s < 1e-3 ? `≤ ${Math.round(s * 1e6)} µs` : `≤ ${+(s * 1e3).toFixed(1)} ms`);

// trafficOf returns the part of a region's card that shows its decisions. A gate that is idle
// reports nothing, so silence means zero only if the region is in touch.
export function trafficOf(name, inTouch) {
  if (!regions) return false;
  const { perSecond = {}, p50Seconds, p99Seconds, p999Seconds } = regions.get(name) ?? {};
  const total = sum(Object.values(perSecond)), decisions = ["allow", "limit", "deny", "retry"];
  return h("div.traffic", { title: decisions.map((d) => `${d} ${number(Math.round(perSecond[d] ?? 0))}/s`).join(", ") },
    h("p", h("strong", total || inTouch ? number(total < 10 ? total.toFixed(1) : Math.round(total)) : "?"), " decisions/s"),
    bar(Object.fromEntries(decisions.map((d) => [d, perSecond[d] / total]))),
    h("p.hint", Object.entries({ p50: p50Seconds, p99: p99Seconds, "p99.9": p999Seconds }).map(([q, s]) => h("span", q, h("strong", latency(s))))));
}
