// A tenant's calls, as a column for each hour, day or month in UTC.

import { call, poll } from "./api.js";
import { $, failure, h, number, show, svg } from "./dom.js";

const EVERY = 5000, HEIGHT = 100;
const PARTS = { allowed: "allow", limited: "limit", denied: "deny" };

// Each period has how many columns are drawn, how much of an ISO time names one, and when one began that many ago.
const PERIODS = {
  hour: { columns: 48, digits: 16, start: (now, ago) => (Math.floor(now / 3600e3) - ago) * 3600e3 },
  day: { columns: 30, digits: 10, start: (now, ago) => (Math.floor(now / 86400e3) - ago) * 86400e3 },
  month: { columns: 13, digits: 7, start: (now, ago) => Date.UTC(now.getUTCFullYear(), now.getUTCMonth() - ago) },
};

export function watchUsage(tenant) {
  const panel = $("#usage"), choice = $("select", panel), failed = (error) => show(panel, failure(error));
  async function refresh() {
    const name = choice.value, { columns, digits, start } = PERIODS[name], now = new Date();
    const starts = Array.from({ length: columns }, (_, i) => new Date(start(now, columns - 1 - i)));
    const rows = new Map(), crashes = new Set();
    let pageToken, partial = false;
    do {
      const page = await call("ListUsage", { tenant, period: `USAGE_PERIOD_${name.toUpperCase()}`, from: starts[0], pageToken, allowPartial: true });
      partial ||= page.partial || page.missing?.length > 0;
      for (const hour of page.crashHours ?? []) crashes.add(hour.slice(0, 16).replace("T", " "));
      for (const row of page.usage ?? []) rows.set(Date.parse(row.start), row);
      pageToken = page.nextPageToken;
    } while (pageToken);
    const label = (time) => time.toISOString().slice(0, digits).replace("T", " ");
    if (name === choice.value) show(panel, chart(starts.map((time) => ({ ...rows.get(+time), label: label(time) })), name), doubts(partial, [...crashes]));
  }
  choice.onchange = () => refresh().catch(failed);
  poll(EVERY, refresh, failed);
}

const calls = (column, part) => Number(column[part] ?? 0);
const total = (column) => Object.keys(PARTS).reduce((sum, part) => sum + calls(column, part), 0);

function meters(columns) {
  const sums = new Map();
  for (const [name, units] of columns.flatMap((c) => Object.entries(c.meters ?? {}))) sums.set(name, (sums.get(name) ?? 0) + Number(units));
  return [...sums.keys()].sort().map((name) => `, ${number(sums.get(name))} ${name}`).join("");
}

const doubts = (partial, crashes) => [
  partial && h("p.error", "This is partial: some counts may be missing."),
  crashes.length > 0 && h("p.error", `This may lack the last 15 s of calls at a gate that crashed, in the ${crashes.length > 1 ? "hours" : "hour"} from ${crashes.join(", ")} UTC.`),
];

function chart(columns, period) {
  const peak = Math.max(...columns.map(total));
  return [
    h("div.title",
      h("ul.legend", Object.entries(PARTS).map(([part, tone]) =>
        h(`li.${tone}`, h("i.dot"), h("strong", number(columns.reduce((sum, c) => sum + calls(c, part), 0))), part))),
      h("p.hint", `${number(columns.reduce((sum, c) => sum + calls(c, "units"), 0))} units${meters(columns)} · ${number(peak)} calls in the busiest ${period}`)),
    svg("svg.columns", { viewBox: `0 0 ${columns.length} ${HEIGHT}`, preserveAspectRatio: "none", role: "img", "aria-label": `Calls by ${period}` },
      columns.map((c, x) => column(c, x, peak || 1))),
    h("p.axis.hint", h("span", columns[0].label), h("span", "A call shows within a minute."), h("span", `${columns.at(-1).label} UTC`)),
  ];
}

function column(c, x, peak) {
  let y = HEIGHT;
  return svg("g",
    svg("title", `${c.label}: ${Object.keys(PARTS).map((part) => `${number(c[part])} ${part}`).join(", ")}, ${number(c.units)} units${meters([c])}`),
    svg("rect.slot", { x, width: 1, height: HEIGHT }),
    Object.entries(PARTS).map(([part, tone]) => {
      const height = (HEIGHT * calls(c, part)) / peak;
      return svg(`rect.${tone}`, { x: x + 0.12, y: (y -= height), width: 0.76, height });
    }));
}
