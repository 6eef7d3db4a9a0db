// The regions, live. A region is as strong as the shortest lease among its gates.

import { call, poll } from "./api.js";
import { $, count, h, number, span, svg } from "./dom.js";
import { trafficOf } from "./traffic.js";

const LEASE = 1900, SHORT_LEASE = 900, EVERY = 300, SAMPLES = 100, NODES_SHOWN = 4;
const histories = new Map();

// The regions as last seen.
export let regions = [];

export function watchRegions() {
  poll(EVERY, async () => draw(await call("Status", {}, 2000)), (error) => {
    $("#regions").classList.add("old");
    announce("bad", error.message);
  });
}

function group({ keepers = [], gates = [], regions: settings = [], banks = [] }) {
  return [...new Set([...keepers, ...gates].map((node) => node.region))].sort().map((name) => {
    const region = { name, keepers: keepers.filter((k) => k.region === name), gates: gates.filter((g) => g.region === name) };
    region.gates.sort((a, b) => lease(a) - lease(b) || a.name.localeCompare(b.name));
    const set = settings.find((r) => r.name === name);
    region.weight = set ? set.weight ?? 0 : 1;
    region.bank = banks.find((b) => b.region === name);
    region.retiring = Boolean(set?.retiredAt);
    region.lease = lease(region.gates[0] ?? {});
    const history = [...(histories.get(name) ?? []), region.lease].slice(-SAMPLES), recent = history.slice(-10);
    histories.set(name, history);
    return { ...region, ...judge(region), history, usual: recent.reduce((a, b) => a + b) / recent.length };
  });
}

const lease = (gate) => Number(gate.leaseMs ?? 0);
const silent = (gate) => gate.heardMs > SHORT_LEASE;

function judge({ keepers, gates, lease: least, retiring }) {
  if (retiring) return { harm: 3, tone: "warn", state: "retiring" };
  const leased = gates.filter(lease).length, ailing = keepers.find((k) => k.standing !== "current");
  const heard = gates.some((g) => !silent(g)); // one that is not may be deciding still, behind a partial cut
  if (!leased) return { harm: 3, tone: "bad", state: heard ? "refusing" : "out of touch" };
  if (leased < gates.length) return { harm: 2, tone: "warn", state: `${leased} of ${gates.length} gates` };
  if (least < SHORT_LEASE) return { harm: 2, tone: "warn", state: "lease is short" };
  if (ailing) return { harm: 1, tone: "warn", state: `keeper ${ailing.standing}` };
  return { harm: 0, tone: "good", state: "deciding" };
}

function draw(status) {
  regions = group(status);
  // A keeper that cannot hear the leader sends its changes through one that can.
  status.leader ??= status.keepers?.find((k) => k.standing === "current" && k.leader)?.leader;
  const weakest = regions.toSorted((a, b) => b.harm - a.harm || a.usual - b.usual)[0];
  $("#regions").replaceChildren(...regions.map((r) => card(r, status, regions.length > 1 && r === weakest)));
  $("#regions").classList.toggle("old", !status.current);

  const deciding = regions.filter((r) => r.harm < 3).length, totals = status.totals ?? {};
  if (!status.current) announce("bad", `${status.name} cannot prove that it is current. Ask another region's keeper.`);
  else if (status.awaitsReplay) announce("bad", "Restored: gates refuse every call until `tollgate replay`");
  else if (!status.leader) announce("warn", "No leader: changes wait, decisions go on");
  else if (weakest.harm) announce(weakest.tone, `${deciding} of ${count(regions.length, "region")} deciding · ${weakest.name}: ${weakest.state}`);
  else announce("good", regions.length > 1 ? `All ${regions.length} regions deciding` : "Deciding");
  $("#facts").textContent = [`version ${number(status.version)}`, count(totals.tenants ?? 0, "tenant"),
    count(totals.keys ?? 0, "key"), count(totals.rules ?? 0, "rule"), `seen from ${status.name}`].join("  ·  ");
}

function announce(tone, text) {
  const health = $("#health");
  if (health.textContent !== text) Object.assign(health, { className: `pill ${tone}`, textContent: text });
}

function card(region, status, weakest) {
  const more = region.gates.length - NODES_SHOWN;
  return h(`article.panel.${region.tone}.${weakest ? "weakest" : ""}`, { "data-region": region.name },
    h("div.title", h("h2", region.name), h(`span.pill.${region.tone}`, region.state)),
    h("p.lease", h("strong", `${(region.lease / 1000).toFixed(2)} s`), " lease", weakest && h("span.flag", "weakest")),
    chart(region.history),
    trafficOf(region.name, !region.gates.every(silent)),
    h("ul",
      region.weight !== 1 && h("li.hint", `weight ${region.weight}`),
      region.keepers.map((k) => keeperLine(k, k.name === status.leader)),
      region.gates.slice(0, NODES_SHOWN).toSorted((a, b) => a.name.localeCompare(b.name)).map(gateLine),
      more > 0 && h("li.hint", `and ${count(more, "stronger gate")}`),
      region.bank && bankLine(region.bank)));
}

function bankLine({ bank, backups = [], dealt }) {
  const short = (name) => name.split("/")[1];
  const backing = backups.length ? `backed up by ${backups.map(short).join(", ")}` : "no backup";
  return h("li.hint.bank", `bank: ${short(bank)} · ${backing}${dealt ? "" : " · not dealt"}`);
}

function chart(history) {
  const end = history.length - 1, points = history.map((ms, i) => `${i},${1 + 30 * (1 - ms / LEASE)}`).join(" ");
  return svg("svg.chart", { viewBox: `0 0 ${end || 1} 32`, preserveAspectRatio: "none", "aria-hidden": true },
    svg("polygon", { points: `0,32 ${points} ${end},32` }), svg("polyline", { points }));
}

function keeperLine(k, leads) {
  const gone = k.standing === "unreachable" && (k.heardMs < 0 ? "never heard" : `silent ${span(k.heardMs ?? 0)}`);
  const detail = gone || (k.standing === "current" ? progress(k) : k.standing);
  return [line(k, gone ? "bad" : k.standing === "current" ? "good" : "warn", leads ? "leader" : !k.voter && "standby", detail),
    !gone && k.waitingFor && h("li.hint", k.waitingFor)];
}

function gateLine(g) {
  const distant = lease(g) > 0 && g.keeper && !g.keeper.startsWith(`${g.region}/`);
  const detail = lease(g) ? progress(g) : silent(g) ? `silent ${span(g.heardMs)}` : "no lease";
  return line(g, lease(g) ? "good" : "bad", distant && `via ${g.keeper.split("/")[0]}`, detail);
}

const progress = (node) => (node.lagMs > 0 ? `${span(node.lagMs)} behind` : `v${node.version ?? 0}`);

const line = (node, tone, note, detail) =>
  h("li", h(`i.dot.${tone}`), node.name.split("/")[1], note && h("em", note), h("span.detail", detail));
