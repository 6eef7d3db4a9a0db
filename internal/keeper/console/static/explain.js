import { call, findKey } from "./api.js";
import { $, failure, h, show } from "./dom.js";
import { ruleText, terms } from "./policy.js";

export function setUpExplain() {
  const form = $("#explain");
  form.onsubmit = async (event) => {
    event.preventDefault();
    const { key, method, uri, ip, amount, cost, attrs, session } = Object.fromEntries(new FormData(form));
    try {
      const { id = "" } = key.trim() ? await findKey(key) : {};
      form.elements.key.value = id; // so that a key is not left on the screen
      show(form, verdict(await call("Explain", {
        keyId: id, anonymous: !id, method, uri, ip, sessionId: session, amount: amount || undefined, cost: cost || undefined,
        attrs: Object.fromEntries(Array.from(attrs.matchAll(/([^\s=]+)=(\S*)/g), (match) => match.slice(1))),
      })));
    } catch (error) {
      show(form, failure(error));
    }
  };
}

function verdict({ decision, status, reason, version, summary, rule, limits = [] }) {
  return [
    h("div.title", h(`span.pill.${decision === "allow" ? "good" : "bad"}`, `${decision} · ${status} ${reason ?? ""}`), h("span.detail", `at v${version ?? 0}`)),
    h("p", summary),
    rule && ruleText(rule),
    limits.map((l) => h("p.hint", `Charged to ${l.name}: `, terms(l))),
  ];
}
