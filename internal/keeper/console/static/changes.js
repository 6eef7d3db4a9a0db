import { call, poll } from "./api.js";
import { $, failure, h, show, span } from "./dom.js";

export function watchChanges() {
  const panel = $("#changes");
  poll(1000, async () => {
    const { records = [] } = await call("ListAudit", { pageSize: 12, maxChanges: 3 });
    show(panel, records.length ? h("table", records.map(row)) : h("p.hint", "Nothing has changed yet."));
  }, (error) => show(panel, failure(error)));
}

function subject(change) {
  const [[kind, { id, name, scope, jti, subject }]] = Object.entries(change);
  return kind.endsWith("Key") ? `${id.slice(0, 8)}…` : name ?? scope ?? jti ?? subject ?? id;
}

function row({ version, time, actor, summary, tenants = [], changes = [] }) {
  const age = Date.now() - Date.parse(time);
  return h("tr",
    h("td.wrap",
      h("p", summary, " ", h("span.detail", changes.slice(0, 3).map(subject).join(", "))),
      h("p.hint", [`v${version}`, tenants.slice(0, 2).join(", ") + (tenants.length > 2 ? " …" : ""), actor].filter(Boolean).join(" · "))),
    h("td.detail", { title: time }, age < 60e3 ? "just now" : `${span(age)} ago`));
}
