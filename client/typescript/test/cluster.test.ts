// These run against a real cluster, which TestClients in e2e/ starts. It names the lab's folder and program in the environment.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { generateKeyPairSync, randomUUID, sign } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import http from "node:http";
import net, { type AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import express from "express";
import { type Answer, Code, createAdmin, Gates, generateKey, guardUpgrades, keyId, middleware, RefusedError, UnreachableError } from "../src/index.js";

const dir = process.env.LAB_DIR!;
const cluster: { admin_token: string; regions: { name: string; keepers: { name: string; admin: string }[]; gates: { name: string; http: string }[] }[] } =
  JSON.parse(readFileSync(`${dir}/cluster.json`, "utf8"));
const keepers = cluster.regions.map((r) => r.keepers[0]!);
const all = cluster.regions.map((r) => r.gates[0]!);
const admin = createAdmin({ urls: keepers.map((k) => k.admin), token: cluster.admin_token });
const fault = (verb: string, target: string) => promisify(execFile)(process.env.LAB!, ["fault", "--dir", dir, verb, target]);
const get = { method: "GET", uri: "/", ip: "192.0.2.1" };

/** The default waits are for a quiet machine. */
function connect(t: TestContext, urls = all.map((g) => g.http)): Gates {
  const gates = new Gates({ urls, maxWaitMs: 2000 });
  t.after(() => gates.close());
  return gates;
}

async function customer(gates: Gates, cedar?: string) {
  const tenant = `ts-${randomUUID()}`;
  await admin.apply({ changes: [{ kind: { case: "putTenant", value: { id: tenant, allowByDefault: true } } }] });
  if (cedar) await admin.apply({ changes: [{ kind: { case: "putRule", value: { tenant, id: "rule", cedar } } }] });
  const created = await admin.createKey({ tenant, scopes: ["read", "all of it"], name: "billing job" });
  gates.observe(created.version);
  return { tenant, ...created };
}

async function eventually(holds: () => Promise<boolean>) {
  for (const end = Date.now() + 60_000; !(await holds()); await sleep(50)) assert.ok(Date.now() < end, `never true: ${holds}`);
}

async function listen(t: TestContext, handler: http.RequestListener): Promise<string> {
  const server = http.createServer(handler).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("a revocation ends a WebSocket and a stream that heeds its signal, and no other call", async (t) => {
  const gates = connect(t);
  const [stolen, other] = [await customer(gates), await customer(gates)];
  const handled: express.Response[] = [];
  const guard = middleware(gates);
  const app = express().use(guard, (request, response) => {
    handled.push(response);
    if (request.path === "/stream") request.tollgate!.signal.addEventListener("abort", () => response.destroy());
  });
  const server = app.listen(0, "127.0.0.1").on("upgrade", (_, socket) => socket.pipe(socket));
  guardUpgrades(server, guard);
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const open = (key: string, line: string, more = "") => {
    const socket = net.connect((server.address() as AddressInfo).port, "127.0.0.1").on("error", () => {}).resume();
    t.after(() => socket.destroy());
    socket.write(`${line} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer ${key}\r\n${more}\r\n`);
    return socket;
  };
  const openAll = (key: string) => [open(key, "GET /", "Connection: upgrade\r\nUpgrade: websocket\r\n"), open(key, "GET /stream")];
  const [ended, kept] = [openAll(stolen.key), [...openAll(other.key), open(stolen.key, "GET /awaited")]];
  await eventually(async () => handled.length === 3);
  await sleep(1500);
  assert.deepEqual(ended.map((socket) => socket.closed), [false, false]);
  await admin.apply({ changes: [{ kind: { case: "revokeKey", value: { id: stolen.id } } }] });
  await eventually(async () => ended.every((socket) => socket.closed));
  await sleep(1000);
  assert.deepEqual(kept.map((socket) => socket.closed), [false, false, false]);
});

test("a key works as soon as it is created, and not once it is revoked", async (t) => {
  const gates = connect(t, [all.at(-1)!.http]); // far from the keeper that takes the changes
  const { tenant, key, id, hint } = await customer(gates);
  const answer = await gates.check({ ...get, key });
  assert.deepEqual([answer.allowed, answer.tenant, answer.keyId, answer.scopes], [true, tenant, id, ["all of it", "read"]]);
  const info = (await admin.getKey({ id })).key?.key;
  assert.deepEqual([info?.name, info?.hint], ["billing job", hint]);

  const prefixed = await admin.createKey({ tenant, prefix: "sk_test_" });
  assert.equal(prefixed.hint, prefixed.key.replace(/tg_.*(?=.{4})/, ""));
  assert.match(prefixed.hint, /^sk_test_/);
  gates.observe(prefixed.version);
  assert.equal((await gates.check({ ...get, key: prefixed.key })).allowed, true);
  await assert.rejects(admin.createKey({ tenant, prefix: "sk test" }), /prefix/);

  gates.observe((await admin.apply({ changes: [{ kind: { case: "revokeKey", value: { id } } }] })).version);
  const refusal = await gates.check({ ...get, key });
  assert.deepEqual([refusal.allowed, refusal.status, refusal.reason], [false, 401, "key_revoked"]);
  assert.match((await admin.why({ id: refusal.decisionId })).summary, /revoked/);

  // The Go test checks the form of these keys, and that the first is on no keeper's disk.
  writeFileSync(`${dir}/typescript-keys.json`, JSON.stringify({ registered: key, byTenant: Object.fromEntries(["acme", "z", tenant].map((id) => [id, generateKey(id)])) }));
});

test("a JWT stands for a key, and a bad credential is not taken for none", async (t) => {
  const gates = connect(t);
  const { tenant } = await customer(gates);
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const now = Math.floor(Date.now() / 1000);
  const signed = [{ alg: "EdDSA" }, { iss: "ts", aud: "api", sub: "zoë", scope: "read", iat: now, exp: now + 900 }].map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  const jwt = `${signed}.${sign(null, Buffer.from(signed), privateKey).toString("base64url")}`;
  const apply = async (request: Parameters<typeof admin.apply>[0]) => gates.observe((await admin.apply(request)).version);
  await apply({ changes: [
    { kind: { case: "putIssuer", value: { id: "ts", issuer: "ts", audience: "api", tenants: [tenant], jwks: JSON.stringify({ keys: [publicKey.export({ format: "jwk" })] }) } } },
    { kind: { case: "putTenant", value: { id: "ts-public", anonymous: true } } },
    { kind: { case: "putRule", value: { tenant: "ts-public", id: "all", cedar: "permit (principal, action, resource);" } } },
  ] });
  t.after(() => admin.apply({ changes: [{ kind: { case: "putTenant", value: { id: "ts-public", anonymous: false } } }] }));
  const answer = await gates.check({ ...get, key: jwt });
  assert.deepEqual([answer.tenant, answer.keyId, answer.scopes], [tenant, "ts/zoë", ["read"]]);
  assert.equal((await gates.check(get)).tenant, "ts-public");
  assert.equal((await gates.check({ ...get, key: jwt, minVersion: 1n })).tenant, tenant); // the client tests such a token with a call of its own
  for (const bad of [{ key: "" }, { authorization: "" }, { key: " " }]) assert.equal((await gates.check({ ...get, ...bad })).reason, "key_unknown");

  const check = middleware(gates, { keyHeader: "X-Api-Key" });
  const base = await listen(t, (request, response) => check(request, response, () => response.end(request.headers["tollgate-tenant"])));
  const call = async (headers: http.OutgoingHttpHeaders) => {
    const [response]: http.IncomingMessage[] = await once(http.get(base, { headers }), "response");
    const body = await text(response!);
    return response!.statusCode === 200 ? body : response!.headers["tollgate-reason"];
  };
  assert.deepEqual([await call({}), await call({ authorization: `Bearer ${jwt}` })], ["ts-public", tenant]);
  for (const bad of [{ authorization: "" }, { authorization: "Digest x" }, { authorization: "Bearer" }, { "x-api-key": "" }]) assert.equal(await call(bad), "key_unknown");
  await apply({ changes: [{ kind: { case: "revokeJwt", value: { issuer: "ts", subject: "zoë" } } }] });
  assert.equal(await call({ authorization: `Bearer ${jwt}` }), "key_revoked");
});

test("the client presents its token, and a caller's own counts for one call", async (t) => {
  const gates = connect(t, [all[0]!.http]);
  const { key } = await customer(gates);
  assert.equal((await gates.check({ ...get, key, minVersion: 1n << 50n })).reason, "version_ahead");
  assert.ok((await gates.check({ ...get, key })).allowed);
  gates.observe(1n << 50n);
  assert.equal((await gates.check({ ...get, key })).reason, "version_ahead");
});

test("facts reach the rules, and a call that cannot be sent is a bad request", async (t) => {
  const gates = connect(t);
  const { key } = await customer(gates, `forbid (principal, action, resource) when { context has amount && context.amount > 100 && resource.hasTag("city") && resource.getTag("city") == "Łódź" };`);
  assert.equal((await gates.check({ ...get, key, amount: 101, attrs: { city: "Łódź" } })).reason, "rule");
  for (const cost of [0, -1, 1.5, NaN, 2 ** 31]) assert.equal((await gates.check({ ...get, key, cost })).reason, "bad_request");
  assert.ok((await gates.check({ ...get, key, cost: 2n ** 31n - 1n })).allowed);
  assert.ok((await gates.check({ ...get, key, amount: 100n, attrs: { city: "Łódź" } })).allowed);
  assert.ok((await gates.check({ ...get, key, uri: "/Ł" })).allowed);
  for (const odd of [{ key: "a\r\nb: c" }, { uri: "/" + "a".repeat(100_000) }, { attrs: { "a b": "c" } }, { ip: "nowhere" }, { uri: "/\ud800" }]) {
    assert.equal((await gates.check({ ...get, key, ...odd })).reason, "bad_request");
  }
});

test("a child spends its parent's credits by a meter, and Express settles them", async (t) => {
  const gates = connect(t);
  const [{ tenant: parent }, { tenant, key }] = [await customer(gates), await customer(gates)];
  const { version } = await admin.apply({ changes: [
    { kind: { case: "putLimit", value: { tenant: parent, name: "credits", forever: true, meter: "tokens", costFromCall: true, costFromAnswer: true, waitMs: 1000 } } },
    { kind: { case: "grantUnits", value: { tenant: parent, limit: "credits", units: 1000n, id: "first" } } },
    { kind: { case: "putTenant", value: { id: tenant, keepDefault: true, parent } } },
  ] });
  gates.observe(version);
  const comesTo = (units: bigint) => eventually(async () => (await admin.quota({ tenant })).windows[0]?.balance === units);
  await eventually(async () => (await gates.check({ ...get, key, meters: { tokens: 100 } })).allowed);
  await comesTo(900n);
  const url = await listen(t, express().use(middleware(gates), (request, response) => {
    request.tollgate!.setCost({ meters: { tokens: 350 } });
    response.end();
  }));
  await eventually(async () => (await fetch(url, { headers: { authorization: `Bearer ${key}` } })).ok);
  await comesTo(550n);
});

test("a session is honoured in another region", async (t) => {
  const [here, there] = [connect(t), connect(t, [all.at(-1)!.http])];
  const { key } = await customer(here);
  const session = await here.startSession(key, 60);
  assert.equal((await there.check({ ...get, key, session: session.token })).sessionId, session.id);
  await there.endSession(key, session.token);
  assert.equal((await there.check({ ...get, key, session: session.token })).reason, "session_invalid");
  await assert.rejects(here.startSession("nobody's"), (error) => error instanceof RefusedError && error.answer.reason === "key_unknown");
});

test("Express serves only allowed calls", async (t) => {
  const gates = connect(t);
  const { tenant, key } = await customer(gates, `forbid (principal, action, resource) when { resource.path == "/api/admin" || context has amount || context.ip == ip("10.0.0.1") };`);
  const stranger = await listen(t, (_, response) => response.end("ok"));
  const app = express();
  app.use("/api", middleware<express.Request>(gates, { keyHeader: "X-Api-Key", describe: (request) => ({ amount: request.query.pay ? 1 : undefined }) }));
  app.use("/down", middleware(connect(t, ["http://127.0.0.1:1", stranger])));
  app.use("/broken", middleware(gates, { describe: () => Promise.reject(undefined) }));
  app.use((request, response) => void response.json({ tenant: request.tollgate?.tenant, headers: request.headers, distinct: request.headersDistinct, raw: request.rawHeaders }));
  app.use(((_error, _request, response, _next) => void response.sendStatus(500)) as express.ErrorRequestHandler);
  const base = await listen(t, app);
  const call = async (path: string, headers: http.OutgoingHttpHeaders = { authorization: `Bearer ${key}` }) => {
    const [response]: http.IncomingMessage[] = await once(http.get(base, { path, headers }), "response");
    return { status: response!.statusCode, headers: response!.headers, body: await text(response!) };
  };

  const lies = { "tollgate-tenant": "forged", "tollgate-session-id": "forged", "x-http-method-override": "forged", X_Original_Url: "forged", "tollgate-amount": "1", "x-forwarded-for": "10.0.0.1" };
  for (const credentials of [{ authorization: `Bearer ${key}` }, { authorization: `Basic ${btoa(key + ":")}` }, { "x-api-key": key }]) {
    const { status, headers, body } = await call("/api/charges", { ...credentials, ...lies });
    assert.deepEqual([status, JSON.parse(body).tenant, JSON.parse(body).headers["tollgate-tenant"]], [200, tenant, tenant]);
    assert.ok(headers["tollgate-version"] && !headers["tollgate-tenant"] && !body.includes("forged"));
  }
  const refusals: [string, http.OutgoingHttpHeaders | undefined, number, string][] = [
    ["/api/charges", {}, 401, "key_unknown"],
    ["/api/admin", undefined, 403, "rule"],
    ["/api/%61dmin", undefined, 403, "rule"],
    ["/api/x/../admin", undefined, 400, "bad_request"],
    ["/api/charges?pay=1", undefined, 403, "rule"],
    ["/api/charges", { authorization: `Bearer ${key}`, "x-api-key": key }, 400, "bad_request"],
    ["/api/charges", { authorization: `Bearer ${key}`, "tollgate-min-version": "soon" }, 400, "bad_request"],
    ["/down", undefined, 503, "stale"],
  ];
  for (const [path, sent, status, reason] of refusals) {
    const got = await call(path, sent);
    assert.deepEqual([got.status, got.headers["tollgate-reason"], JSON.parse(got.body).reason], [status, reason, reason], path);
  }
  assert.equal((await call("/broken")).status, 500);

  gates.observe((await admin.apply({ changes: [{ kind: { case: "putLimit", value: { tenant, name: "api", limit: 10n, windowSeconds: 86400 } } }] })).version);
  await eventually(async () => {
    const { status, headers } = await call("/api/charges");
    return status === 429 && Number(headers["retry-after"]) > 0 && /api/.test(`${headers["ratelimit-policy"]}`);
  });
});

test("events go on from a cursor at another keeper", async (t) => {
  const { tenant, id } = await customer(connect(t));
  const { cursor } = await admin.listEvents({ tenant, fromNow: true });
  const { version } = await admin.apply({ changes: [{ kind: { case: "revokeKey", value: { id } } }] });
  const far = createAdmin({ urls: [keepers.at(-1)!.admin], token: cluster.admin_token });
  const { events } = await far.listEvents({ tenant, after: cursor, wait: true });
  assert.deepEqual(events.map((e) => [e.kind, e.version, e.changes[0]?.kind.case]), [["edit", version, "revokeKey"]]);
  await assert.rejects(far.listEvents({ after: "0000000000000001-0000000000000001-00000000" }), { code: Code.OutOfRange });
});

test("the admin API refuses with a code, and streams", async (t) => {
  const gates = connect(t);
  const { tenant } = await customer(gates);
  await assert.rejects(admin.createKey({ tenant: "nobody" }), { code: Code.InvalidArgument });
  await assert.rejects(createAdmin({ urls: [keepers[0]!.admin], token: async () => "wrong" }).listTenants({}), { code: Code.Unauthenticated });
  await assert.rejects(admin.vouch({}), { code: Code.InvalidArgument });
  const nowhere = createAdmin({ urls: ["http://127.0.0.1:1"], token: "any", timeoutMs: 500 });
  await assert.rejects(nowhere.apply({}), { code: Code.Unavailable, message: /^(?!.*unknown).*ECONNREFUSED/ });

  const key = "an imported key";
  async function* batches() {
    yield { id: randomUUID(), profiles: [{ tenant }], keyIds: Buffer.from(keyId(key), "hex"), keyProfiles: [0] };
  }
  for await (const { version } of admin.import(batches())) gates.observe(version);
  assert.equal((await gates.check({ ...get, key })).tenant, tenant);
  let bytes = 0;
  for await (const { chunk } of admin.backup({})) bytes += chunk.length;
  assert.ok(bytes > 0);
});

test("no call fails and no version goes back while regions are killed, paused and cut off", async (t) => {
  const gates = connect(t);
  const { tenant, key } = await customer(gates);
  const wrong: unknown[] = [];
  const revoked: string[] = []; // as acknowledged, and observed
  let running = true;
  let calls = 0;
  const repeat = async (step: () => Promise<void>) => {
    for (; running; await sleep(5)) await step().catch((error) => wrong.push(error));
  };
  const check = async (key: string, reason?: string) => {
    const floor = gates.version;
    const answer: Answer = await gates.check({ ...get, key });
    assert.ok(answer.reason === reason && answer.version! >= floor, `got ${answer.reason} at ${answer.version}, after ${floor}`);
    calls++;
  };
  const callers = [
    ...Array.from({ length: 8 }, () => repeat(() => check(key))),
    repeat(async () => void (revoked.length > 0 && (await check(revoked.at(-1)!, "key_revoked")))),
    repeat(async () => {
      const created = await admin.createKey({ tenant });
      gates.observe((await admin.apply({ changes: [{ kind: { case: "revokeKey", value: { id: created.id } } }] })).version);
      revoked.push(created.key);
    }),
  ];
  t.after(() => void (running = false));

  // Each fault takes the region that the clients have turned to, and lasts until they have got on without it.
  const faults = [["kill", "start"], ["pause", "resume"], ["cut", "heal"]] as const;
  for (const [i, [harm, mend]] of faults.entries()) {
    const { name } = cluster.regions[i]!;
    const ahead = cluster.regions.slice(0, i).map((r) => r.gates[0]!.name);
    for (const gate of ahead) await fault("kill", gate);
    await fault(harm, name);
    const before = revoked.length;
    await eventually(async () => revoked.length >= before + 3);
    await fault(mend, name);
    await eventually(async () => (await admin.status({})).keepers.every((k) => k.standing === "current"));
  }
  running = false;
  await Promise.all(callers);
  assert.deepEqual(wrong, []);
  t.diagnostic(`${calls} calls and ${revoked.length} revocations`);

  // Every key that was acknowledged is there, once.
  assert.equal((await admin.listKeys({ tenant, pageSize: 1000 })).keys.length, revoked.length + 1);
  await assert.rejects(connect(t, [all[0]!.http]).check({ ...get, key }), UnreachableError);
  for (const gate of all.slice(0, 2)) await fault("start", gate.name);
});
