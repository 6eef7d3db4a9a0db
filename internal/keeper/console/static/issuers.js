// The issuers of JWTs, and the form that revokes their tokens. Both stay hidden until there is an issuer.

import { call, holdsJwt, poll } from "./api.js";
import { $, failure, h, show, table } from "./dom.js";
import { offerRevocation, withdrawOnEdit } from "./revoke.js";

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

  withdrawOnEdit(form);
  form.onsubmit = (event) => {
    event.preventDefault();
    const { issuer, by, value } = Object.fromEntries(new FormData(form)), name = value.trim();
    if (holdsJwt(name)) return show(form, h("p.error", "That is a whole token. Give its jti or its sub."));
    const owner = by === "subject" && Array.from(form.elements.issuer.options, (o) => o.value).find((id) => name.startsWith(`${id}/`));
    if (owner && owner !== issuer) {
      return show(form, h("p.error", `That is a subject of the issuer ${owner}, so choose that one. If a sub of ${issuer} really begins so, write ${issuer}/ before it.`));
    }
    const what = by === "jti" ? "The token with the jti " : "Every token issued so far to ";
    // Headers, logs and Why name a subject as ISSUER-ID/SUB. A sub could begin like that too, so both readings are revoked.
    const readings = owner ? [name.slice(issuer.length + 1), name] : [name];
    const changes = readings.map((reading) => ({ revokeJwt: { issuer, [by]: reading } }));
    const target = { changes, subject: by === "jti" ? "this token" : "these tokens", name: `${what}${name} by ${issuer}.` };
    offerRevocation(form, () => target, h("p", what, h("strong", name), ` by ${issuer}.`), "Revoke for good");
  };
}

function row({ issuer: { id, issuer, audience, tenants }, keys = [], unusableKeys = [], fetchError }) {
  return h("tr",
    h("td.name", id),
    h("td.wrap.detail", issuer),
    h("td", audience),
    h("td", tenants.slice(0, 2).join(", "), tenants.length > 2 && " …"),
    h("td.wrap", keys.join(", ") || "none", unusableKeys.map((why) => h("p.error", `Left out: ${why}`)), fetchError && h("p.error", `Cannot refresh: ${fetchError}`)));
}
