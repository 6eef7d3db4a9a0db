import { call } from "./api.js";
import { $, answerForm, h, tenantLink } from "./dom.js";
import { ruleText, terms } from "./policy.js";

export function setUpWhy() {
  answerForm($("#why"), async ({ decision }) => story(await call("Why", { id: decision.trim() })));
}

const when = (time) => `${time.slice(0, 19).replace("T", " ")} UTC`;

const change = ({ what, version, time, actor }) => h("li", what, h("p.hint", [`v${version}`, actor, time && when(time)].filter(Boolean).join(" · ")));

function story({ decision, status, reason, version, time, gate, summary, key, rule, limits = [], causes, since }) {
  return [
    h("div.title", h(`span.pill.${decision}`, `${decision} · ${status} ${reason}`), h("span.detail", `at v${version ?? 0}`)),
    h("p", summary),
    h("p.hint", when(time), gate && ` at ${gate}`, key && ` · key ${key.name ? `${key.name}, id ` : ""}${key.id}`, key?.tenant && [" of ", tenantLink(key.tenant)]),
    rule && ruleText(rule),
    limits.map(({ limit, plan, ofParent }) => h("p", h("strong", ofParent && "parent:", limit.name), ": ", terms(limit), plan && `, from the plan ${plan}`)),
    causes && [h("strong", "Because"), h("ul", causes.map(change))],
    since && [h("strong", "Since then"), h("ul", since.map(change))],
  ];
}
