import { call, findKey } from "./api.js";
import { $, answerForm, h } from "./dom.js";
import { ruleText, terms } from "./policy.js";

export function setUpExplain() {
  const form = $("#explain");
  answerForm(form, async ({ key, method, uri, host, ip, amount, cost, attrs, session }, isLatest) => {
    const request = { method, uri, host, ip, sessionId: session, amount: amount || undefined, ...readCost(cost), attrs: readAttrs(attrs) };
    const { id = "" } = key.trim() ? await findKey(key) : {};
    if (isLatest()) form.elements.key.value = id; // so that a key is not left on the screen
    return verdict(await call("Explain", { ...request, keyId: id, anonymous: !id }));
  });
}

// readCost reads a Tollgate-Cost.
function readCost(text) {
  const items = new Map();
  for (const item of text.trim() ? text.split(",") : []) {
    const [, name = "", units] = /^\s*(?:([\w.-]+)=)?(\d+)\s*$/.exec(item) ?? [];
    if (!units || items.has(name)) throw new Error("Cannot read the cost. Write a number, or items such as tokens=1200, cents=50, and none of them twice.");
    items.set(name, units);
  }
  return { cost: items.get(""), meters: Object.fromEntries([...items].filter(([name]) => name)) };
}

// readAttrs reads all of its text or fails, since a call that lacks an attribute may be decided otherwise.
function readAttrs(text) {
  const attrs = new Map(), pair = /([\w.-]+)=(?:"([^"]*)"|([^\s"'=,;]*))(?:\s+|$)/y;
  for (text = text.trim(); pair.lastIndex < text.length;) {
    const rest = text.slice(pair.lastIndex), [, name, quoted, plain] = pair.exec(text) ?? [];
    if (!name) throw new Error(`Cannot read the attributes from “${rest}”. Write currency=eur country=de, and put "" around a value with spaces or punctuation.`);
    if (attrs.has(name.toLowerCase())) throw new Error(`The attribute ${name} is given twice.`);
    attrs.set(name.toLowerCase(), quoted ?? plain);
  }
  return Object.fromEntries(attrs);
}

function verdict({ decision, status, reason, version, summary, rule, shadowRules = [], limits = [], tenant }) {
  return [
    h("div.title", h(`span.pill.${decision === "allow" ? "good" : "bad"}`, `${decision} · ${status} ${reason ?? ""}`), h("span.detail", `at v${version ?? 0}`)),
    h("p", summary),
    rule && ruleText(rule),
    shadowRules.map((shadow) => [h("p", "The answer would change if this rule were enforced:"), ruleText(shadow)]),
    limits.map((l) => h("p.hint", `Charged to ${l.tenant === tenant.id ? "" : "parent:"}${l.name}: `, terms(l))),
  ];
}
