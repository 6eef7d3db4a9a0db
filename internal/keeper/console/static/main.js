import { call, sleep } from "./api.js";
import { $, h } from "./dom.js";
import { watchChanges } from "./changes.js";
import { setUpExplain } from "./explain.js";
import { watchIssuers } from "./issuers.js";
import { watchQuota } from "./quota.js";
import { watchRegions } from "./regions.js";
import { setUpRevoke } from "./revoke.js";
import { showTenant } from "./tenant.js";
import { watchTraffic } from "./traffic.js";
import { setUpWhy } from "./why.js";

// A link may carry a token after its #, which no server sees. It is taken out of the address at once.
const linked = new URLSearchParams(location.hash.slice(1)).get("token");
if (linked) {
  sessionStorage.token = linked;
  history.replaceState(null, "", location.pathname + location.search);
}

onhashchange = () => location.reload(); // such a link, opened in a tab that shows this page already

const form = $("#sign-in"), signOut = $("#sign-out");
form.onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = form.elements.token.value.trim();
  location.reload();
};
signOut.onclick = () => {
  sessionStorage.clear();
  location.reload();
};

try {
  const me = await signIn();
  completeIdentity(me);
  // A tenant's token has only its own page. The keeper would refuse it all else.
  const tenant = me.tenant ?? new URLSearchParams(location.search).get("tenant");
  for (const part of document.querySelectorAll(`[data-page=${tenant ? "cluster" : "tenant"}]`)) part.hidden = true;
  signOut.hidden = $("main").hidden = false;
  form.hidden = true;
  if (!me.tenant) {
    watchRegions();
    setUpFind();
  }
  if (tenant) {
    showTenant(tenant, me);
  } else {
    watchTraffic();
    watchQuota();
    watchChanges();
    watchIssuers();
  }
  setUpWhy();
  setUpRevoke();
  setUpExplain();
} catch (error) {
  askForToken(error.code !== "unauthenticated" ? error.message : sessionStorage.token && "That token is wrong, or has expired or been revoked.");
  form.elements.token.focus();
}

function askForToken(why = "") {
  $(".error", form).textContent = why;
  form.hidden = false;
}

// signIn returns who has the token. A keeper that is cut off answers nothing but Status, and that is when the page is needed most.
// A tenant's token may not call Status, and so waits for the cut to end.
async function signIn() {
  for (;; await sleep(1000)) {
    try {
      return await call("WhoAmI", {}, 2000);
    } catch (error) {
      const refusal = await call("Status").then(() => undefined, (refusal) => refusal);
      if (!refusal) return {};
      if (refusal.code === "unauthenticated") throw refusal;
      askForToken(`${error.message.replace(/\.?$/, ".")} It may be cut off. This page will keep trying.`);
    }
  }
}

// completeIdentity asks who is signed in until a keeper says.
async function completeIdentity(me) {
  signOut.textContent = "sign out";
  while (!me.role) {
    await sleep(1000);
    Object.assign(me, await call("WhoAmI").catch(() => ({})));
    if (me.tenant) location.reload(); // the page was laid out for an operator
  }
  signOut.textContent = `${me.actor} · sign out`;
  document.body.dataset.role = me.role;
}

function setUpFind() {
  const find = $("#find");
  find.hidden = false;
  find.onsubmit = (event) => {
    event.preventDefault();
    location.search = new URLSearchParams({ tenant: find.elements.tenant.value.trim() });
  };
  for (const input of document.querySelectorAll("[list=tenants]")) {
    input.oninput = async () => {
      const { tenants = [] } = await call("ListTenants", { prefix: input.value, pageSize: 20 }).catch(() => ({}));
      $("#tenants").replaceChildren(...tenants.map((t) => h("option", t.id)));
    };
  }
}
