// These need no cluster. A stand-in plays the gate.
import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import http2 from "node:http2";
import https from "node:https";
import { syncBuiltinESMExports } from "node:module";
import net, { type AddressInfo } from "node:net";
import { Duplex } from "node:stream";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { Code } from "@connectrpc/connect";
import express from "express";
import { createAdmin, Gates, middleware } from "../src/index.js";
import { listen, portOf, raw, standIn } from "./standins.js";

const get = { method: "GET", uri: "/", ip: "192.0.2.1", key: "k" };

test("a tunnel and an odd host are refused, even if the gate would allow them", async (t) => {
  const gates = await standIn(t);
  for (const odd of [{ method: "CONNECT" }, { host: "admin.example,shop.example" }, { host: "[admin.example]:80" }]) {
    assert.equal((await gates.check({ ...get, ...odd })).reason, "bad_request");
  }
  const port = await listen(t, express().use(middleware(gates), (_, response) => void response.end()));
  for (const host of ["shop.example", "Shop.Example.:8080", "[2001:db8::1]:80"]) {
    assert.match(await raw(port, `GET / HTTP/1.1\r\nHost: ${host}`), /^HTTP\/1.1 200/, host);
  }
  for (const host of ["shop.example:80,admin.example", "shop.example:80@admin.example", "shop.example\r\nHost: admin.example"]) {
    assert.match(await raw(port, `GET / HTTP/1.1\r\nHost: ${host}`), /^HTTP\/1.1 400/, host);
  }
});

test("a caller's version that a restore has lost is refused, though the client has a higher one", async (t) => {
  const lost = 7n;
  let charged = 0;
  const gates = await standIn(t, ({ headers }) => {
    const token = BigInt(`${headers["tollgate-min-version"]}`);
    const reason = token === lost ? "version_lost" : headers.authorization?.startsWith("Bearer ") ? undefined : "key_unknown";
    if (reason) return { "tollgate-decision": "deny", "tollgate-reason": reason, "tollgate-version": "100" };
    charged++;
    return { "tollgate-version": "100", "token-shown": `${token}` };
  });
  for (let i = 0; i < 2; i++) assert.equal((await gates.check({ ...get, minVersion: lost })).reason, "version_lost");
  const answer = await gates.check({ ...get, minVersion: lost - 1n });
  assert.deepEqual([answer.allowed, answer.headers["token-shown"], charged], [true, "100", 1]);
});

test("a call is never decided on other facts than it has", async (t) => {
  const gates = await standIn(t, ({ headers }) => ({ seen: JSON.stringify([headers["tollgate-attr-role"], headers["tollgate-attr-note"]]) }));
  const altered: Record<string, string>[] = [{ role: "admin " }, { role: " admin" }, { role: "admin\t" }, { role: " " }, { role: "\ud800" }, { role: "guest", Role: "admin" }];
  for (const odd of [...altered.map((attrs) => ({ attrs })), { uri: "/open " }, { method: " GET" }]) {
    assert.equal((await gates.check({ ...get, ...odd })).reason, "bad_request", JSON.stringify(odd));
  }
  assert.equal((await gates.check({ ...get, attrs: { Role: "a b", note: "" } })).headers.seen, '["a b",""]');
  assert.ok((await gates.check({ ...get, attrs: { city: "à", face: "😀" } })).allowed); // the first ends in the byte of a no-break space
});

test("a tenant's id need not be ASCII", async (t) => {
  const gates = await standIn(t, () => ({ "tollgate-tenant": Buffer.from("café-Łódź").toString("latin1") }));
  assert.equal((await gates.check(get)).tenant, "café-Łódź");
});

test("a key need not be ASCII", async (t) => {
  const key = "clé-Łódź";
  const gates = await standIn(t, (request) => (Buffer.from(request.headers.authorization ?? "", "latin1").toString() === `Bearer ${key}` ? {} : { "tollgate-decision": "deny" }));
  assert.ok((await gates.check({ ...get, key })).allowed);
  await gates.endSession(key, "token");
  const port = await listen(t, express().use(middleware(gates, { keyHeader: "X-Api-Key" }), (_, response) => void response.end("served")));
  for (const header of [`X-Api-Key: ${key}`, `Authorization: Bearer ${key}`]) {
    assert.match(await raw(port, `GET / HTTP/1.1\r\nHost: a\r\n${header}`), /served$/, header);
  }
});

test("a session can be started with a key that is not ASCII", async (t) => {
  const port = await listen(t, (request, response) => {
    const token = Buffer.from(request.headers.authorization ?? "", "latin1").toString();
    response.writeHead(201, { "tollgate-decision": "allow" }).end(JSON.stringify({ id: "id", token, version: "1", expires_at: "2030-01-01T00:00:00Z" }));
  });
  const gates = new Gates({ urls: [`http://127.0.0.1:${port}`], timeoutMs: 60_000 });
  t.after(() => gates.close());
  assert.equal((await gates.startSession("clé-Łódź")).token, "Bearer clé-Łódź");
});

test("a call is not served if describe fails, even where next ignores errors", async (t) => {
  const check = middleware(await standIn(t), { describe: () => Promise.reject(new Error("no facts")) });
  const plain = await listen(t, (request, response) => check(request, response, () => response.end("served")));
  assert.match(await raw(plain, "GET / HTTP/1.1\r\nHost: a"), /^HTTP\/1.1 500/);

  const app = express().get("/route", check).use("/mount", check).get("/wrapped", (request, response) => check(request, response, () => response.end("served")));
  const port = await listen(t, app.use(((_error, _request, response, _next) => void response.sendStatus(418)) as express.ErrorRequestHandler));
  for (const [path, status] of [["/route", 418], ["/mount", 418], ["/wrapped", 500]]) {
    assert.match(await raw(port, `GET ${path} HTTP/1.1\r\nHost: a`), new RegExp(`^HTTP/1.1 ${status}`));
  }
});

test("no other spelling of a tenant's header reaches a handler", async (t) => {
  const app = express().use(middleware(await standIn(t)), (request, response) => void response.json([request.headers, request.headersDistinct, request.rawHeaders]));
  const lies = [..."_.!#$%&'*+^`|~"].map((sign) => `Tollgate${sign}Tenant: victim\r\nX${sign}Original${sign}URL: /victim`);
  const answer = await raw(await listen(t, app), `GET / HTTP/1.1\r\nHost: a\r\n${lies.join("\r\n")}`);
  assert.ok(answer.includes("acme") && !answer.includes("victim"), answer);
});

test("no trailer reaches a handler", async (t) => {
  const app = express().use(middleware(await standIn(t)), async (request, response) => {
    response.json([await text(request), request.trailers, request.trailersDistinct, request.rawTrailers]);
  });
  const answer = await raw(await listen(t, app), "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked", "4\r\nbody\r\n0\r\nTollgate-Tenant: victim\r\n\r\n");
  assert.ok(answer.endsWith(`["body",{},{},[]]`), answer);
});

test("a handler gets no key that it could take for another", async (t) => {
  const app = express().use(middleware(await standIn(t)), (request, response) => void response.json([request.headers, request.headersDistinct, request.rawHeaders]));
  const port = await listen(t, app);
  for (const [value, passes] of [["Bearer key", true], [`Basic ${btoa("key:")}`, true], ["Bearer STOLEN x", false], [`Basic ${btoa("STOLEN:x:")}`, false]] as const) {
    const answer = await raw(port, `GET / HTTP/1.1\r\nHost: a\r\nAuthorization: ${value}`);
    assert.deepEqual([answer.startsWith("HTTP/1.1 200"), answer.includes(value)], [true, passes], value);
  }
});

test("a handler gets no key that was not checked", async (t) => {
  const gates = await standIn(t, (request) => (request.headers["x-forwarded-method"] === "OPTIONS" ? { "tollgate-tenant": "" } : {}));
  const app = express().use(middleware(gates, { keyHeader: "X-Api-Key" }), (request, response) => void response.json([request.headers, request.headersDistinct, request.rawHeaders]));
  const port = await listen(t, app);
  for (const head of ["GET / HTTP/1.1\r\nAuthorization: Bearer own\r\nX_Api_Key: STOLEN", "OPTIONS / HTTP/1.1\r\nAuthorization: Bearer\tSTOLEN"]) {
    const answer = await raw(port, `${head}\r\nHost: a`);
    assert.deepEqual([answer.startsWith("HTTP/1.1 200"), answer.includes("STOLEN")], [true, false], head);
  }
  assert.match(await raw(port, "GET / HTTP/1.1\r\nHost: a\r\nX-API-Key: own"), /"x-api-key":"own"/);
});

test("a handler's RateLimit goes beside the gate's", async (t) => {
  const app = express().use(middleware(await standIn(t, () => ({ ratelimit: "ours" }))));
  app.get("/set", (_, response) => void response.set("RateLimit", "own").end());
  app.get("/append", (_, response) => void response.append("RateLimit", "own").end());
  app.get("/head", (_, response) => void response.writeHead(200, { RateLimit: "own" }).end());
  const port = await listen(t, app);
  for (const path of ["/set", "/append", "/head"]) {
    assert.deepEqual((await raw(port, `GET ${path} HTTP/1.1\r\nHost: a`)).match(/(?<=ratelimit: )\w+/gi), ["ours", "own"], path);
  }
});

test("an Authorization that no gate checked does not reach the handler", async (t) => {
  const gates = await standIn(t);
  for (const [keepAuthorization, want] of [[false, /got undefined$/], [true, /got Token revoked$/]] as const) {
    const check = middleware(gates, { keyHeader: "X-Api-Key", keepAuthorization });
    const port = await listen(t, express().use(check, (request, response) => void response.end(`got ${request.headers.authorization}`)));
    assert.match(await raw(port, "GET / HTTP/1.1\r\nHost: a\r\nX-Api-Key: k\r\nAuthorization: Token revoked"), want);
  }
});

test("an admin client that has the authority knocks in its hello", async (t) => {
  let hello = "";
  const server = net.createServer((socket) => socket.once("data", (bytes) => ((hello = bytes.toString("latin1")), socket.destroy()))).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const ca = Buffer.from("-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n");
  const admin = createAdmin({ urls: [`https://127.0.0.1:${(server.address() as AddressInfo).port}`], token: "t", tls: { ca } });
  await assert.rejects(admin.revokeToken({ name: "sent only once" }));
  assert.ok(hello.includes("tollgate/operator/ebbc30a3892c2f6cdc63caf3006a4946"));
});

test("a look-up of keys is tried again, as every read is", async (t) => {
  let tries = 0;
  const server = http2.createServer((_, response) => void response.writeHead(++tries === 1 ? 503 : 200, { "content-type": "application/proto" }).end());
  server.on("session", (session) => t.after(() => session.destroy())).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  await createAdmin({ urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], token: "t" }).findUnknownKeys({});
  assert.equal(tries, 2);
});

test("an import whose keeper dies has an unknown outcome, and the next stream goes to another", async (t) => {
  const reached: number[] = [];
  const urls: string[] = [];
  for (const n of [0, 1]) {
    const server = http2.createServer().on("stream", (stream, headers) => {
      if (!headers[":path"]!.endsWith("/Import")) return void stream.on("error", () => {}).respond({ ":status": 200, "content-type": "application/proto" }, { endStream: true });
      reached.push(n);
      stream.on("error", () => {}).respond({ ":status": 200, "content-type": "application/connect+proto" });
      stream.once("data", () => stream.close(http2.constants.NGHTTP2_CANCEL));
    });
    server.on("session", (session) => t.after(() => session.destroy())).listen(0, "127.0.0.1");
    t.after(() => server.close());
    await once(server, "listening");
    urls.push(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  }
  const admin = createAdmin({ urls, token: "t" });
  const batches = async function* () {
    yield { id: "i" };
  };
  const run = async () => {
    for await (const _ of admin.import(batches()));
  };
  for (const _ of urls) await assert.rejects(run, { code: Code.Unavailable, rawMessage: /^the outcome is unknown/ });
  assert.deepEqual(reached, [0, 1]);
});

test("a stall of the application is not taken for a gate's silence", async (t) => {
  const timeoutMs = 5000;
  const port = await listen(t, (_, response) => void response.writeHead(200, { "tollgate-decision": "allow", "tollgate-tenant": "acme" }).end());
  const gates = new Gates({ urls: [`http://127.0.0.1:${port}`], timeoutMs, maxWaitMs: 0 });
  t.after(() => gates.close());
  const answer = gates.check(get);
  await new Promise((resolve) => setImmediate(resolve));
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, timeoutMs + 100);
  assert.equal((await answer).decision, "allow");
});

test("a session that one gate lacks is taken to the next", async (t) => {
  const lagging = await listen(t, (_, response) => void response.writeHead(503, { "tollgate-decision": "retry", "tollgate-reason": "session_ahead" }).end());
  const healthy = await listen(t, (_, response) => void response.writeHead(200, { "tollgate-decision": "allow" }).end());
  const gates = new Gates({ urls: [lagging, healthy].map((port) => `http://127.0.0.1:${port}`), timeoutMs: 60_000 });
  t.after(() => gates.close());
  assert.equal((await gates.check({ ...get, session: "s" })).decision, "allow");
});

test("a caller's version that one gate lacks is taken to the next", async (t) => {
  const lagging = await listen(t, (_, response) => void response.writeHead(503, { "tollgate-decision": "retry", "tollgate-reason": "version_ahead" }).end());
  const healthy = await listen(t, (_, response) => void response.writeHead(200, { "tollgate-decision": "allow" }).end());
  const gates = new Gates({ urls: [lagging, healthy].map((port) => `http://127.0.0.1:${port}`), timeoutMs: 60_000 });
  t.after(() => gates.close());
  assert.equal((await gates.check({ ...get, minVersion: 9n })).decision, "allow");
});

test("a stream passes a keeper that hangs", async (t) => {
  const urls: string[] = [];
  for (const hangs of [true, false]) {
    const server = http2.createServer((request, response) => {
      if (hangs) return;
      if (request.url.endsWith("/Backup")) response.writeHead(403).end();
      else response.writeHead(200, { "content-type": "application/proto" }).end();
    });
    server.on("session", (session) => t.after(() => session.destroy())).listen(0, "127.0.0.1");
    t.after(() => server.close());
    await once(server, "listening");
    urls.push(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  }
  const run = async () => {
    for await (const _ of createAdmin({ urls, token: "t", timeoutMs: 60_000 }).backup({}, { timeoutMs: 0, signal: AbortSignal.timeout(40_000) })); // zero is no timeout
  };
  await assert.rejects(run, { code: Code.PermissionDenied });
});

test("a stream's own timeout bounds its search for a keeper", async (t) => {
  const server = http2.createServer(() => {});
  server.on("session", (session) => t.after(() => session.destroy())).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const admin = createAdmin({ urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], token: "t", timeoutMs: 600_000 });
  const run = async () => {
    for await (const _ of admin.backup({}, { timeoutMs: 200, signal: AbortSignal.timeout(30_000) }));
  };
  await assert.rejects(run, { code: Code.Unavailable });
});

test("a handler hears where a call came from only through a trusted proxy", async (t) => {
  const gates = await standIn(t);
  for (const trusted of [false, true]) {
    const port = await listen(t, express().set("trust proxy", trusted).use(middleware(gates), (request, response) => void response.json(request.rawHeaders)));
    const got = await raw(port, "GET / HTTP/1.1\r\nHost: a\r\nX-Forwarded-Proto: claimed\r\nX-Forwarded-Prefix: /forged\r\nX_Forwarded_Uri: /forged");
    assert.match(got, /^HTTP\/1.1 200/);
    assert.deepEqual([got.includes("claimed"), got.includes("forged")], [trusted, false]);
  }
});

test("a call with a body or an upgrade is not shown to the gate as a preflight", async (t) => {
  const gates = await standIn(t, ({ headers }) => ({ "tollgate-reason": headers["access-control-request-method"] ? "preflight" : "plain" }));
  const port = await listen(t, express().use(middleware(gates), (_, response) => void response.end()));
  const preflight = "OPTIONS / HTTP/1.1\r\nHost: a\r\nOrigin: https://shop.example\r\nAccess-Control-Request-Method: POST\r\n";
  assert.match(await raw(port, `${preflight}Content-Length: 0`), /reason: preflight/);
  for (const [header, body] of [["Content-Length: 1", "x"], ["Transfer-Encoding: chunked", "1\r\nx\r\n0\r\n\r\n"], ["Upgrade: websocket", ""]]) {
    assert.match(await raw(port, preflight + header, body), /reason: plain/, header);
  }
});

test("the gate's headers go beside the server's own limits and CORS policy", async (t) => {
  const check = middleware(await standIn(t, () => ({ "tollgate-decision": "limit", ratelimit: "ours", "access-control-allow-origin": "*" })));
  const own: express.RequestHandler = (_, response, next) => (response.set({ ratelimit: "own", "access-control-allow-origin": "https://shop.example" }), next());
  const port = await listen(t, express().use("/own", own).use(check));
  assert.match(await raw(port, "GET / HTTP/1.1\r\nHost: a"), /allow-origin: \*/);
  const got = await raw(port, "GET /own HTTP/1.1\r\nHost: a");
  for (const line of [/ratelimit: own/, /ratelimit: ours/, /allow-origin: https:/]) assert.match(got, line);
});

test("a link-local caller's address has no zone", async (t) => {
  const check = middleware(await standIn(t, ({ headers }) => ({ "tollgate-window": headers["x-forwarded-for"] })), { describe: () => ({ ip: "fe80::1%eth0" }) });
  const port = await listen(t, express().use(check, (_, response) => void response.end()));
  assert.match(await raw(port, "GET / HTTP/1.1\r\nHost: a"), /window: fe80::1\r/);
});

test("a page can read the middleware's own refusals", async (t) => {
  const gates = new Gates({ urls: [`http://127.0.0.1:${await listen(t, (request) => void request.socket.destroy())}`] });
  t.after(() => gates.close());
  const port = await listen(t, express().use(middleware(gates)));
  for (const [status, header] of [[400, "Tollgate-Min-Version: soon"], [503, "Authorization: Bearer k"]]) {
    const got = await raw(port, `GET / HTTP/1.1\r\nHost: a\r\nOrigin: https://shop.example\r\n${header}`);
    for (const line of [`^HTTP/1.1 ${status}`, "allow-origin: \\*", "expose-headers: \\*"]) assert.match(got, new RegExp(line));
  }
});

test("share_empty is retried after its milliseconds, for as long as the option allows", async (t) => {
  let [asked, heldMs] = [0, 0];
  t.mock.method(performance, "now", () => asked * heldMs + Math.max(asked - 1, 0) * 20);
  const empty = { "tollgate-decision": "limit", "tollgate-reason": "share_empty", "retry-after": "1", "tollgate-retry-after-ms": "20" };
  const port = await listen(t, (_, response) => {
    asked++;
    response.writeHead(429, empty).end();
  });
  for (const [retryEmptyForMs, held = 0, tries] of [[undefined, 0, 1], [50, 0, 3], [50, 10, 2]]) {
    const gates = new Gates({ urls: [`http://127.0.0.1:${port}`], timeoutMs: 60_000, retryEmptyForMs });
    t.after(() => gates.close());
    [asked, heldMs] = [0, held];
    assert.equal((await gates.check(get)).retryAfterMs, 20);
    assert.equal(asked, tries);
  }
});

test("one tenant's unavailable quota sends no other's calls to the next gate", async (t) => {
  const urls: string[] = [];
  for (const place of ["near", "far"]) {
    const port = await listen(t, ({ headers }, response) => {
      const isStranded = place === "near" && headers.authorization === "Bearer stranded";
      response.writeHead(200, isStranded ? { "tollgate-decision": "retry", "tollgate-reason": "quota_unavailable" } : { "tollgate-decision": "allow", "tollgate-tenant": place }).end();
    });
    urls.push(`http://127.0.0.1:${port}`);
  }
  const gates = new Gates({ urls, timeoutMs: 60_000 });
  t.after(() => gates.close());
  assert.equal((await gates.check({ ...get, key: "stranded" })).tenant, "far");
  assert.equal((await gates.check(get)).tenant, "near");
});

test("with affinity calls are spread over the gates, and one that is stale gets none", async (t) => {
  let stale = -1;
  const ports = [0, 1, 2].map((i) =>
    listen(t, (_, response) => {
      if (i === stale) response.writeHead(503, { "tollgate-decision": "retry", "tollgate-reason": "stale" }).end();
      else response.writeHead(200, { "tollgate-decision": "allow", "tollgate-tenant": `${i}` }).end();
    }),
  );
  const gates = new Gates({ urls: (await Promise.all(ports)).map((port) => `http://127.0.0.1:${port}`), timeoutMs: 60_000, affinity: true });
  t.after(() => gates.close());
  const deciders = async () => {
    const answers = await Promise.all([1, 2, 3].map(() => gates.check(get)));
    return [...new Set(answers.map((answer) => answer.tenant))].sort().join();
  };
  assert.equal(await deciders(), "0,1,2");
  stale = 0;
  assert.equal(await deciders(), "1,2");
});

test("a value that is not a string is refused before it is copied", async (t) => {
  const gates = await standIn(t);
  const huge = { get length(): number { throw new Error("it was taken for an array"); } };
  for (const odd of [huge, [117, 115, 100], { type: "Buffer", data: [97] }, { toString: 1 }, 5, true] as never[]) {
    const fields = ["key", "authorization", "method", "uri", "ip", "host", "session"].map((name) => ({ [name]: odd }));
    for (const part of [{ attrs: { currency: odd } }, ...fields]) assert.equal((await gates.check({ ...get, ...part })).reason, "bad_request", Object.keys(part)[0]);
    await assert.rejects(gates.startSession(odd), /bad_request/);
    await assert.rejects(gates.endSession("k", odd), /bad_request/);
  }
  for (const part of [{ attrs: "long" }, { attrs: ["a"] }, { attrs: { a: undefined } }, { amount: [5] }, { cost: { toString: 1 } }] as object[]) {
    assert.equal((await gates.check({ ...get, ...part })).reason, "bad_request", JSON.stringify(part));
  }
});

test("an admin call just after a keeper's GOAWAY raises no uncaught error", async (t) => {
  const keeper = http2.createServer((_, response) => void response.writeHead(200, { "content-type": "application/proto" }).end());
  const accepted: http2.Http2Session[] = [];
  keeper.on("session", (session) => accepted.push(session)).listen(0, "127.0.0.1");
  t.after(() => (keeper.close(), accepted.forEach((session) => session.destroy())));
  await once(keeper, "listening");
  const dialled = t.mock.method(http2, "connect");
  syncBuiltinESMExports();
  t.after(() => (dialled.mock.restore(), syncBuiltinESMExports()));
  const admin = createAdmin({ urls: [`http://127.0.0.1:${(keeper.address() as AddressInfo).port}`], token: "t" });
  await admin.listPlans({});
  for (let i = 0; i < 3; i++) {
    const session = dialled.mock.calls.at(-1)!.result!;
    await new Promise((resolve) => session.ping(resolve)); // by when its stream has closed
    accepted.at(-1)!.close();
    await Promise.all([new Promise((resolve) => session.once("goaway", () => resolve(admin.listPlans({})))), new Promise((resolve) => session.once("close", resolve))]);
  }
});

test("closing the client fails its calls, and sends none again", async (t) => {
  let asked = 0;
  const gates: Gates = await standIn(t, () => (++asked === 2 && gates.close(), {}));
  await gates.check(get);
  await assert.rejects(gates.check(get), { name: "UnreachableError" });
  assert.equal(asked, 2);
});

test("a burst begins only a few handshakes, and gives up a silent gate together", async (t) => {
  const silent = net.createServer((socket) => socket.resume().on("error", () => {})).listen(0, "127.0.0.1");
  t.after(() => silent.close());
  await once(silent, "listening");
  const begun = t.mock.method(https, "request");
  const gates = new Gates({ urls: [`https://127.0.0.1:${(silent.address() as AddressInfo).port}`], maxWaitMs: 0, timeoutMs: 50 });
  await Promise.all(Array.from({ length: 300 }, () => assert.rejects(gates.check(get), { name: "UnreachableError" })));
  assert.ok(begun.mock.callCount() <= 64, `${begun.mock.callCount()} handshakes`);
});

test("calls that a gate holds keep no other waiting", async (t) => {
  const held: http.ServerResponse[] = [];
  const port = await listen(t, (_, response) => {
    if (held.push(response) === 200) for (const each of held) each.writeHead(200, { "tollgate-decision": "allow" }).end();
  });
  const gates = new Gates({ urls: [`http://127.0.0.1:${port}`], timeoutMs: 60_000 });
  t.after(() => gates.close());
  for (const answer of await Promise.all(Array.from({ length: 200 }, () => gates.check(get)))) assert.ok(answer.allowed);
});

test("a URI reaches the gate as UTF-8, and a key may stand beside another scheme", async (t) => {
  const gates = await standIn(t, ({ headers }) => ({ "tollgate-seen": encodeURI(Buffer.from(`${headers["x-forwarded-uri"]},${headers.authorization}`, "latin1").toString()) }));
  for (const uri of ["/café", "/?q=日本"]) assert.equal((await gates.check({ ...get, uri })).headers["tollgate-seen"], encodeURI(`${uri},Bearer k`));
  const port = await listen(t, express().use(middleware(gates, { keyHeader: "X-Api-Key" }), (request, response) => void response.json(request.rawHeaders)));
  const head = "GET / HTTP/1.1\r\nHost: a\r\nX-Api-Key: k\r\nSCRIPT_NAME: /forged\r\nAuthorization: ";
  const answer = await raw(port, `${head}Signature keyId=1`);
  assert.match(answer, /^HTTP\/1.1 200.*Bearer%20k/s);
  assert.doesNotMatch(answer, /forged/);
  assert.match(await raw(port, `${head}bearer second`), /^HTTP\/1.1 400/);
});

test("an admin request with a slip that would widen it is not sent", async (t) => {
  const keeper = http2.createServer((request, response) => void request.resume().on("end", () => response.writeHead(200, { "content-type": "application/proto" }).end()));
  keeper.on("session", (session) => t.after(() => session.destroy())).listen(0, "127.0.0.1");
  t.after(() => keeper.close());
  await once(keeper, "listening");
  const admin = createAdmin({ urls: [`http://127.0.0.1:${(keeper.address() as AddressInfo).port}`], token: "t" });
  const value = { tenant: "acme", expires_at: { seconds: 1n } };
  const changes = [{ kind: { case: "putKey" as const, value } }];
  for (const slip of [
    () => admin.listKeys({ tenant: undefined }),
    () => admin.undo({ version: 1n, dry_run: true } as never),
    () => admin.apply({ changes }),
    () => admin.apply({ changes: [{ kind: { case: "putRule", value: { tenant: undefined, id: "r" } } }] }),
    () => admin.createKey(value),
    () => admin.import((async function* () { yield { key_list: [] } as never; })())[Symbol.asyncIterator]().next(),
  ]) {
    await assert.rejects(slip, { code: Code.InvalidArgument }, `${slip}`);
  }
  await admin.listKeys({});
  await admin.createKey({ tenant: "acme", expiresAt: new Date() });
});

const denying = async (t: TestContext) => middleware(await standIn(t, () => ({ "tollgate-decision": "deny" })));
const plainCall = "GET /api HTTP/1.1\r\nHost: a";

test("a second middleware presents the session and the version that the caller sent", async (t) => {
  const asked: string[] = [];
  const guard = async () =>
    middleware(await standIn(t, ({ url, headers }) => {
      if (url === "/v1/check") asked.push(`${headers["tollgate-session"]} ${headers["tollgate-min-version"]}`);
      return { "tollgate-session-id": headers["tollgate-session"] ? "id" : "" };
    }));
  const app = express().use(await guard(), await guard(), await guard(), ({ headers }, response) => void response.end(`${headers["tollgate-session-id"]} ${headers["tollgate-session"]}`));
  const answer = await raw(await listen(t, app), `${plainCall}\r\nAuthorization: Bearer k\r\nTollgate-Session: s\r\nTollgate-Min-Version: 7`);
  assert.deepEqual(asked, ["s 7", "s 7", "s 7"]);
  assert.match(answer, /\nid undefined$/);
});

async function overHttp2(t: TestContext, handler: http.RequestListener): Promise<http2.ClientHttp2Session> {
  const server = http2.createServer(handler as never);
  await once(server.listen(0, "127.0.0.1"), "listening");
  const session = http2.connect(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  t.after(() => (session.destroy(), server.close()));
  return session;
}

test("a call in HTTP/2 is decided, and its handler gets no forged header", async (t) => {
  const guard = middleware(await standIn(t, ({ headers }) => ({ ratelimit: "ours", "tollgate-seen": `${headers.authorization} ${headers["x-forwarded-host"]}` })));
  const session = await overHttp2(t, (request, response) => guard(request, response, () => response.end(JSON.stringify([request.headers, request.rawHeaders]))));
  const sent = { ":authority": "shop.example", authorization: "Bearer k", "tollgate-tenant": "forged", "x-real-ip": "forged" };
  const call = session.request(sent);
  const [headers] = await once(call, "response");
  assert.deepEqual([headers[":status"], headers["tollgate-seen"], headers.ratelimit], [200, "Bearer k shop.example", "ours"]);
  const seen = await text(call);
  assert.match(seen, /acme.*acme/);
  assert.doesNotMatch(seen, /forged/);
  for (const odd of [{ host: "admin.example" }, { "tollgate-session": ["a", "b"] }]) {
    assert.equal((await once(session.request({ ...sent, ...odd }).resume(), "response"))[0][":status"], 400);
  }
});

test("a caller that sends all of a refused upload before it reads gets the refusal", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] }); // so that no slow machine runs into the limit
  const [server, size] = [http.createServer(express().use(await denying(t))), 32 << 20];
  const caller = net.connect(await portOf(t, server), "127.0.0.1").pause().on("error", () => {});
  const [socket] = await once(server, "connection");
  const closed = once(socket, "close");
  caller.write(`PUT / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: ${size}\r\n\r\n`);
  assert.ifError(await new Promise((done) => caller.write(Buffer.alloc(size), done)));
  assert.match(await text(caller), /decision: deny/);
  await closed;
});

test("a refused upload that never ends loses its connection", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const server = http.createServer(express().use(await denying(t)));
  const caller = net.connect({ port: await portOf(t, server), host: "127.0.0.1", allowHalfOpen: true });
  t.after(() => caller.destroy());
  const [socket] = await once(server, "connection");
  caller.write("PUT / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: 9\r\n\r\n");
  await once(caller.resume(), "end");
  t.mock.timers.tick(10_000);
  assert.ok(socket.destroyed);
});

/** Returns a connection that has only what every Duplex has, and what has been written to it. */
function bareConnection(): [Duplex, string[]] {
  const written: string[] = [];
  return [new Duplex({ read() {}, write: (bytes, _, done) => (written.push(`${bytes}`), done()) }), written];
}

test("an upload can be refused on a connection that is no socket", async (t) => {
  const [connection, written] = bareConnection();
  http.createServer(express().use(await denying(t))).emit("connection", connection);
  t.after(() => connection.destroy());
  connection.push("PUT / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: 4\r\n\r\n");
  await once(connection, "finish");
  connection.push("body");
  await new Promise(setImmediate);
  assert.match(written.join(""), /^HTTP\/1.1 .*tollgate-decision: deny/s);
  assert.ok(!("destroySoon" in connection));
});
