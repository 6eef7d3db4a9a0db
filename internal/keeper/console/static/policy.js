// How limits and rules are written, wherever they are shown.

import { h, number } from "./dom.js";

function period(seconds) {
  const [size, unit] = [[86400, "day"], [3600, "hour"], [60, "minute"], [1, "second"]].find(([size]) => seconds % size === 0);
  return seconds === size ? `${unit === "hour" ? "an" : "a"} ${unit}` : `every ${seconds / size} ${unit}s`;
}

const rate = ({ limit, windowSeconds = 1, calendarMonth, burst, open, forever }) => forever ? "a prepaid balance" :
  `${number(limit)} ${open ? "open at once" : calendarMonth ? "a calendar month" : period(windowSeconds)}${burst ? `, in bursts of ${number(burst)}` : ""}`;

const envoyKinds = { unlimited: "unlimited", exempt: "exempt", override: "a descriptor's own limit" };

export const where = ({ scope }) => (scope === "global" ? "over all regions" : "in each region");

export function terms(l) {
  const details = [l.envoy && `for Envoy ${(l.envoy.entries ?? []).map(({ key, value }) => (value ? `${key}=${value}` : key)).join(" › ")}`,
    l.per && `per ${l.per}`, l.scope && where(l), l.method, ...(l.methods ?? []), l.pathPrefix, l.path,
    l.key && (l.key.includes("/") ? l.key : `key ${l.key.slice(0, 8)}…`), l.cost > 1 && `${number(l.cost)} a call`, l.meter && `on the meter ${l.meter}`, l.costFromCall && "by each call's cost",
    l.costFromAnswer && "settled by the answer's cost", l.freeOn?.length && `free on ${l.freeOn.join(" or ")}`, l.holdSeconds && `held for up to ${l.holdSeconds} s`,
    l.waitMs && `waits up to ${l.waitMs} ms`, l.notify?.length && `notifies at ${l.notify.join("%, ")}%`, l.shadow && "in shadow"].filter(Boolean);
  return [envoyKinds[l.envoy?.kind] ?? rate(l), details.length > 0 && [" ", h("span.detail", details.join(" "))]];
}

export const creditsLeft = ({ balance }) => (balance < 0 ? `${number(-balance)} owed` : `${number(balance)} left`);

export const ruleText = ({ tenant = "*", id, cedar, shadow }) =>
  h("pre", h("span.hint", `// ${tenant}/${id}${shadow ? ", in shadow" : ""}\n`), cedar.trim());
