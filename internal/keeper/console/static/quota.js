// One window of one limit: the reserve on the left, the regions on the right, and what moves between.

import { call, poll } from "./api.js";
import { $, failure, h, number, set, show, span, svg } from "./dom.js";
import { creditsLeft, terms, where } from "./policy.js";

const PARTS = { spent: "spent", share: "in regions", reserve: "in reserve", forfeited: "forfeited", unreachable: "unreachable" };
const USUAL = ["spent", "share", "reserve"];
const MOVE_SHOWN = 2500;
const panel = $("#quota"), tenantInput = $("[name=tenant]", panel), limitInput = $("[name=limit]", panel);
let picture;

export async function watchQuota() {
  tenantInput.value = (await call("ListLimits", { pageSize: 1 }).catch(() => ({}))).limits?.[0].tenant ?? "";
  poll(800, refresh, (error) => say(failure(error)));
}

function say(message) {
  picture = undefined;
  show(panel, message);
}

async function refresh() {
  const tenant = tenantInput.value;
  const { windows = [] } = tenant ? await call("Quota", { tenant }) : {};
  const names = windows.map((w) => w.name);
  if (`${names}` !== `${Array.from(limitInput.options, (o) => o.value)}`) limitInput.replaceChildren(...names.map((name) => h("option", name)));
  limitInput.hidden = !windows.length;
  if (!windows.length) return say(h("p.hint", tenant ? `${tenant} has no limit.` : "Name a tenant that has a limit."));

  const chosen = windows[limitInput.selectedIndex];
  if (chosen.per) return say(h("p.hint", `${chosen.name} is counted per ${chosen.per}, ${where(chosen)}. `, h("code", "tollgate quota --subject"), " shows one's count."));
  if (chosen.open) return say(h("p", `${number(chosen.spent)} calls are open now. Each region allows ${number(chosen.limit)} at once.`));
  if (chosen.burst) return say(h("p", `A bucket that holds ${number(chosen.inBucket)} of ${number(chosen.burst)} units. It gains `, terms(chosen), "."));

  const window = tally(chosen), id = `${[tenant, window.name, ...window.regions.keys()]}`;
  if (picture?.id !== id) picture = { id, update: draw(window) };
  picture.update(window);
}

// tally adds a window's shares up, by region and in all.
function tally({ name, limit, windowSeconds, start, reserve, spent, forfeited, unreachable = 0, granted, home, homeDeclared, balance, shares = [] }) {
  const sum = (some, part) => some.reduce((total, s) => total + Number(s[part] ?? 0), 0);
  const held = (some) => ({ spent: sum(some, "spent"), share: sum(some, "share") });
  const regions = Map.groupBy(shares, (s) => s.region);
  return {
    name, limit: Number(limit ?? 0), seconds: windowSeconds, start: Number(start ?? 0), balance,
    granted: granted ? `, with ${number(granted)} granted back` : "",
    home: home ? ` · ${homeDeclared ? "declared" : "learnt"} home: ${home}` : "",
    whole: { share: Math.max(held(shares).share - unreachable, 0), unreachable: Number(unreachable), spent: Number(spent ?? 0), reserve: Number(reserve ?? 0), forfeited: Number(forfeited ?? 0) },
    regions: new Map(Array.from(regions, ([region, some]) => [region, held(some)])),
  };
}

// draw builds the picture once, and returns what updates it, so that its bars can glide.
function draw({ regions }) {
  const caption = h("p.hint"), legend = h("ul.legend"), whole = bar(Object.keys(PARTS));
  const level = h("i"), amount = h("strong");
  const rows = [...regions.keys()].map((name, i) => row(name, (100 * (i + 0.5)) / regions.size));
  $(".result", panel).replaceChildren(h("div.title", legend, caption), whole.element,
    h("div.flow",
      h("div.tank", level, amount, "reserve"),
      svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": true }, rows.map((r) => r.pipes)),
      h("ul", rows.map((r) => r.element))));

  return (w) => {
    const left = Math.max(0, (w.start + w.seconds) * 1000 - Date.now());
    caption.textContent = `of ${number(w.limit)}${w.granted} · ${w.balance ? `prepaid, ${creditsLeft(w)}` : `resets in ${span(Math.ceil(left / 1000) * 1000)}`}${w.home}`;
    legend.replaceChildren(...Object.entries(PARTS).filter(([part]) => USUAL.includes(part) || w.whole[part])
      .map(([part, label]) => h(`li.${part}`, h("i.dot"), h("strong", number(w.whole[part])), label)));
    whole.update(w.whole, w.limit);
    amount.textContent = number(w.whole.reserve);
    level.style.height = percent(w.whole.reserve, w.limit);
    const scale = Math.max((w.limit - w.whole.reserve) / 3, ...Array.from(w.regions.values(), total));
    for (const r of rows) r.update(w.regions.get(r.name), w.start, scale);
  };
}

const total = ({ spent, share }) => spent + share;
const percent = (n, of) => `${Math.min(100, Math.max(0, (100 * n) / (of || 1)))}%`;

function bar(parts) {
  const pieces = parts.map((part) => h(`i.${part}`));
  return {
    element: h("div.bar", pieces),
    update: (units, scale) => parts.forEach((part, i) => (pieces[i].style.width = percent(units[part], scale))),
  };
}

// A region's total changes only when it draws from the reserve, or trades with another region.
function row(name, y) {
  const d = `M0,${50 + (y - 50) / 3} C55,${50 + (y - 50) / 3} 45,${y} 100,${y}`;
  const units = bar(["spent", "share"]), held = h("span.detail"), moved = h("span.moved"), stream = svg("path", { d });
  let last = {}, move = { at: -Infinity };
  return {
    name,
    pipes: [svg("path.pipe", { d }), stream],
    element: h("li", { "data-region": name }, h("span", name), moved, units.element, held),
    update(now, start, scale) {
      const by = start === last.start ? total(now) - last.total : 0;
      if (by) move = { by, at: performance.now() };
      last = { start, total: total(now) };
      const shown = performance.now() - move.at < MOVE_SHOWN && move.by;
      set(stream, { class: shown ? `stream ${shown > 0 ? "drawn" : "returned"}` : "stream" });
      moved.textContent = shown ? `${shown > 0 ? "+" : "−"}${number(Math.abs(shown))}` : "";
      held.textContent = `${number(now.share)} left`;
      units.update(now, scale);
    },
  };
}
