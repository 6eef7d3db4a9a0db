// The admin API, as JSON by plain POST. Zero values are left out, and 64-bit numbers are strings.

export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

export async function call(method, request = {}, timeoutMs = 6000) {
  let response, body;
  try {
    response = await fetch(`tollgate.v1.AdminService/${method}`, {
      method: "POST",
      headers: { "Content-Type": "application/json", Authorization: `Bearer ${sessionStorage.token}` },
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(timeoutMs),
    });
    body = await response.json();
  } catch {
    body = undefined;
  }
  if (response?.ok && body) return body;
  // Something between the page and the keeper may have answered, in JSON of its own.
  const { code, message } = typeof body?.code === "string" ? body : { code: "unavailable", message: "This keeper does not answer." };
  throw Object.assign(new Error(message ?? code), { code });
}

const REJECTIONS = ["invalid_argument", "already_exists", "permission_denied", "unauthenticated", "not_found", "failed_precondition"];

// apply saves an edit, and returns its version. If it fails, edit.mayBeSaved says whether this try or an earlier one may have been.
export async function apply(edit) {
  try {
    const { version } = await call("Apply", { id: edit.id, changes: edit.changes });
    if (!version) throw new Error("The answer was not a keeper's.");
    return version;
  } catch (error) {
    edit.mayBeSaved ||= !REJECTIONS.includes(error.code);
    throw error;
  }
}

// poll runs step for ever, one at a time, while the tab can be seen. A token that has lapsed signs the user out.
export async function poll(ms, step, failed) {
  for (;; await sleep(ms)) {
    try {
      if (!document.hidden) await step();
    } catch (error) {
      if (error.code === "unauthenticated") return location.reload();
      failed(error);
      await sleep(1000);
    }
  }
}

export const hex = (bytes) => Array.from(bytes, (b) => b.toString(16).padStart(2, "0")).join("");

export const holdsJwt = (text) => /eyJ[\w-]+\.[\w-]+\.[\w-]+/.test(text);

const PREFIX = 12; // so many digits of an id can be looked up, and give little away of a key

// findKey takes a key or an id, and returns its id and what the keeper knows of it. A key from elsewhere may look
// just like an id. If the keeper knows it as neither, readings has both ids that it could stand for.
export async function findKey(text) {
  const asId = /^[0-9a-f]{32}$/i.test((text = text.trim())) && text.toLowerCase();
  const asKey = crypto.subtle && hex(new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(text)), 0, 16));
  const readings = [asId, asKey].filter(Boolean);
  if (!readings.length) throw new Error("Browsers hash only on HTTPS pages. Give the key's id, from `tollgate key show`.");
  // The id comes first, since any tenant can make a key of another's id. It is sent only if some id begins like it.
  const mayBeId = asId && !(await call("FindUnknownKeys", { ids: [asId.slice(0, PREFIX)] })).positions;
  for (const id of [mayBeId && asId, asKey].filter(Boolean)) {
    try {
      const { key } = await call("GetKey", { id });
      if (!key?.key?.tenant) continue;
      // A tenant may have made its key of an id that is yet to be put, or its id of another's key.
      const hash = asId && asKey && (await call("FindUnknownKeys", { ids: [asKey] }));
      const mayShield = hash && (id === asKey ? hash.putByTenants : !hash.positions);
      return { ...key.key, revoked: key.revoked, readings: mayShield ? readings : [id] };
    } catch (error) {
      if (error.code !== "not_found") throw error;
    }
  }
  if (holdsJwt(text)) throw new Error("That is a JWT, and not a key. Revoke one by its jti or its subject, and ask Why about one that was refused.");
  return { id: readings[0], readings };
}
