// The issuers of JWTs, and the form that revokes their tokens. Both stay hidden until there is an issuer.

import { call, poll } from "./api.js";
import { $, failure, h, show, table } from "./dom.js";
import { offerRevocation } from "./revoke.js";

const EVERY = 5000, MOST = 1000;
const panel = $("#issuers"), form = $("#revoke-jwt");

export function watchIssuers() {
  poll(EVERY, async () => {
    const { issuers = [] } = await call("ListIssuers", { pageSize: MOST });
    panel.hidden = form.hidden = issuers.length === 0;
    show(panel, table(["Id", "Issuer", "Audience", "Tenants", "Keys"], issuers.map(row)));
    const choice = form.elements.issuer, ids = issuers.map(({ issuer }) => issuer.id);
    if (ids.join() !== Array.from(choice.options, (o) => o.value).join()) choice.replaceChildren(...ids.map((id) => new Option(id, id, false, id === choice.value)));
  }, (error) => show(panel, failure(error)));

  form.onsubmit = (event) => {
    event.preventDefault();
    const { issuer, by, value } = Object.fromEntries(new FormData(form)), name = value.trim();
    if (isJwt(name)) return show(form, h("p.error", "That is a whole token. Give its jti or its sub."));
    const what = by === "jti" ? "The token with the jti " : "Every token issued so far to ";
    // Headers, logs and Why name a subject as ISSUER-ID/SUB. A sub could begin like that too, so both readings are revoked.
    const readings = by === "subject" && name.startsWith(`${issuer}/`) ? [name.slice(issuer.length + 1), name] : [name];
    offerRevocation(form, readings.map((reading) => ({ revokeJwt: { issuer, [by]: reading } })), h("p", what, h("strong", name), ` by ${issuer}.`), "Revoke for good", by === "jti" ? "this token" : "these tokens");
  };
}

const isJwt = (text) => /^eyJ[\w-]+\.[\w-]+\.[\w-]+$/.test(text);

function row({ issuer: { id, issuer, audience, tenants }, keys = [], fetchError }) {
  return h("tr",
    h("td.name", id),
    h("td.wrap.detail", issuer),
    h("td", audience),
    h("td", tenants.slice(0, 2).join(", "), tenants.length > 2 && " …"),
    h("td.wrap", keys.join(", ") || "none", fetchError && h("p.error", `Cannot refresh: ${fetchError}`)));
}
