// WebSockets, tunnels and other calls that stay open. A stand-in plays the gate.
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import http from "node:http";
import http2 from "node:http2";
import net, { type AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import express from "express";
import { type Gates, guardUpgrades, middleware, type ServerRequest } from "../src/index.js";
import { OpenCalls } from "../src/opencalls.js";
import { listen, portOf, raw, standIn } from "./standins.js";

const upgrade = (path: string) => `GET ${path} HTTP/1.1\r\nHost: a\r\nConnection: upgrade\r\nUpgrade: websocket`;
const tunnel = "CONNECT a:80 HTTP/1.1\r\nHost: a:80";
const key = "\r\nAuthorization: Bearer k";
const get = { method: "GET", uri: "/", ip: "192.0.2.1", key: "k" };

/** Gives a server listeners that take any socket, and say whose it is. */
function withSockets(server: http.Server): http.Server {
  const open = (request: http.IncomingMessage, socket: net.Socket) => socket.end(`opened ${request.url} for ${request.headers["tollgate-tenant"]}`);
  return server.on("upgrade", open).on("connect", open);
}

/** Returns a gate that allows any call with a key as the tenant that has its address for a name, and the URIs that it was asked about. */
async function keyed(t: TestContext): Promise<[Gates, unknown[]]> {
  const asked: unknown[] = [];
  const gates = await standIn(t, ({ url, headers }) => {
    if (url === "/v1/check") asked.push(headers["x-forwarded-uri"]);
    return headers.authorization ? { "tollgate-tenant": headers["x-forwarded-for"] } : { "tollgate-decision": "deny" };
  });
  return [gates, asked];
}

// This comes first, since any middleware without the option changes the whole process.
test("with webSockets: false, sockets are left to their listeners, which may call a middleware", async (t) => {
  const guard = middleware((await keyed(t))[0], { webSockets: false });
  const server = http.createServer(express().use(guard)).on("upgrade", (request, socket: net.Socket) => {
    if (request.url === "/public") return socket.end("opened");
    const response = new http.ServerResponse(request).on("finish", () => socket.destroySoon());
    response.assignSocket(socket);
    guard(request, response, () => {
      response.detachSocket(socket);
      socket.end(`opened for ${request.headers["tollgate-tenant"]}`);
    });
  });
  const port = await portOf(t, server);
  assert.match(await raw(port, "GET / HTTP/1.1\r\nHost: a"), /decision: deny/);
  assert.equal(await raw(port, upgrade("/public")), "opened");
  assert.match(await raw(port, upgrade("/")), /decision: deny/);
  assert.equal(await raw(port, upgrade("/") + key), "opened for 127.0.0.1");
});

/** Returns the port of a listener that hands each connection to a server in a later turn, as a multiplexer does. */
async function handingTo(t: TestContext, server: http.Server): Promise<number> {
  const outer = net.createServer({ pauseOnConnect: true }, (socket) => setImmediate(() => server.emit("connection", socket) && socket.resume()));
  t.after(() => outer.close());
  await once(outer.listen(0, "127.0.0.1"), "listening");
  return (outer.address() as AddressInfo).port;
}

test("a server with no guard refuses sockets from the first, wherever its middleware is", async (t) => {
  const guard = middleware((await keyed(t))[0]);
  const app = express().use("/api", guard);
  for (const handler of [app, (request, response) => app(request, response), (request, response) => guard(request, response, () => response.end())] as http.RequestListener[]) {
    for (const reach of [portOf, handingTo]) {
      for (const head of [upgrade("/api"), tunnel]) {
        assert.match(await raw(await reach(t, withSockets(http.createServer(handler))), head + key), /^HTTP\/1.1 501.*guardUpgrades/s);
      }
    }
  }
});

test("a server whose connections come from elsewhere refuses sockets once it has had a plain call", async (t) => {
  const server = withSockets(http.createServer(express().use(middleware((await keyed(t))[0]))));
  const outer = net.createServer().listen(0, "127.0.0.1");
  t.after(() => outer.close());
  await once(outer, "listening");
  const ask = async (head: string) => {
    server.emit("connection", net.connect((outer.address() as AddressInfo).port, "127.0.0.1"));
    const [caller] = await once(outer, "connection");
    caller.write(`${head}\r\nConnection: close\r\n\r\n`);
    return text(caller);
  };
  assert.match(await ask("GET / HTTP/1.1\r\nHost: a"), /decision: deny/);
  assert.match(await ask(upgrade("/")), /^HTTP\/1.1 501/);
});

test("a tunnel in HTTP/2 is refused too", async (t) => {
  middleware((await keyed(t))[0]);
  const server = http2.createServer(() => {}).on("connect", (_, response) => response.end("opened"));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const session = http2.connect(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  t.after(() => (session.destroy(), server.close()));
  const [headers] = await once(session.request({ ":method": "CONNECT", ":authority": "a:80" }).resume(), "response");
  assert.equal(headers[":status"], 501);
});

test("a server with no listener for upgrades takes one for a plain call", async (t) => {
  const port = await listen(t, express().use(middleware((await keyed(t))[0]), (_, response) => void response.end("served")));
  assert.match(await raw(port, upgrade("/")), /decision: deny/);
  assert.match(await raw(port, upgrade("/") + key), /served$/);
});

test("a guard decides each socket once, and no tunnel passes a middleware", async (t) => {
  const [gates, asked] = await keyed(t);
  const guard = middleware(gates);
  const server = withSockets(http.createServer(express().use(guard)));
  guardUpgrades(server, guard);
  const port = await portOf(t, server);
  assert.match(await raw(port, upgrade("/a")), /decision: deny/);
  assert.equal(await raw(port, `${upgrade("/b")}${key}\r\nTollgate-Tenant: forged`), "opened /b for 127.0.0.1");
  assert.match(await raw(port, tunnel + key), /^HTTP\/1.1 400/);
  assert.deepEqual(asked, ["/a", "/b"]);
});

test("a guard may be an Express app, with its trusted proxies, and what its paths miss is refused", async (t) => {
  const guard = middleware((await keyed(t))[0]);
  const server = withSockets(http.createServer());
  guardUpgrades(server, express().set("trust proxy", "loopback").use("/api", guard), { isPublic: ({ url }) => url === "/public" });
  const port = await portOf(t, server);
  assert.equal(await raw(port, upgrade("/public")), "opened /public for undefined");
  assert.match(await raw(port, upgrade("/api")), /decision: deny/);
  assert.equal(await raw(port, `${upgrade("/api?a")}${key}\r\nX-Forwarded-For: 203.0.113.7`), "opened /api?a for 203.0.113.7");
  for (const missed of [tunnel, upgrade("/public/../api"), upgrade("/other")]) assert.match(await raw(port, missed + key), /^HTTP\/1.1 501/);
});

test("a guard that fails opens no socket", async (t) => {
  const failing = middleware((await keyed(t))[0], { describe: () => assert.fail("as the test means it to") });
  for (const guard of [failing, express().use(failing), () => assert.fail("as the test means it to")] as http.RequestListener[]) {
    const server = withSockets(http.createServer());
    guardUpgrades(server, guard);
    assert.doesNotMatch(await raw(await portOf(t, server), upgrade("/") + key).catch(String), /opened/);
  }
});

test("a socket that is then run through the app, as by express-ws, is charged once", async (t) => {
  const [gates, asked] = await keyed(t);
  const guard = middleware(gates);
  const app = express().use(guard).get("/events/.websocket", ({ socket, tollgate }) => void socket.end(`opened for ${tollgate?.tenant}`));
  const server = http.createServer(app).on("upgrade", (request) => app(Object.assign(request, { url: `${request.url}/.websocket` }), new http.ServerResponse(request)));
  guardUpgrades(server, guard);
  assert.equal(await raw(await portOf(t, server), upgrade("/events") + key), "opened for 127.0.0.1");
  assert.deepEqual(asked, ["/events"]);
});

/** Has a client's verifications wait for the test. Returns a function that answers the next, and lets that take effect. */
function scripted(gates: Partial<Gates>): (...reasons: string[]) => Promise<void> {
  const waiting: ((reasons: string[]) => void)[] = [];
  const gate = new EventEmitter();
  gates.verify = () => new Promise((answer) => gate.emit("asked", waiting.push(answer)));
  return async (...reasons) => {
    const alive = setInterval(() => {}, 1000); // the client's timers do not keep a process running
    if (waiting.length === 0) await once(gate, "asked");
    clearInterval(alive);
    waiting.shift()!(reasons);
    await new Promise(setImmediate);
  };
}

for (const reason of ["key_revoked", "key_expired", "session_invalid", "tenant_suspended"]) {
  test(`a guarded socket is closed at ${reason}`, async (t) => {
    const [gates] = await keyed(t);
    const [answer, server] = [scripted(gates), http.createServer()];
    guardUpgrades(server, middleware(gates));
    const ended = raw(await portOf(t, server), upgrade("/") + key).catch(String);
    const [, socket] = await once(server, "upgrade");
    await answer("allowed");
    assert.ok(!socket.destroyed);
    await answer(reason);
    assert.ok(socket.destroyed);
    await ended;
  });
}

test("a revocation at either of two middlewares aborts a call's signal, and touches nothing else", async (t) => {
  for (const revoked of [0, 1]) {
    const both = [(await keyed(t))[0], (await keyed(t))[0]];
    const [answers, served] = [both.map(scripted), new EventEmitter()];
    const port = await listen(t, express().use(both.map((gates) => middleware(gates)), (request: express.Request, response: express.Response) => void served.emit("call", request, response)));
    const ended = raw(port, `GET / HTTP/1.1\r\nHost: a${key}`);
    const [{ tollgate }, response] = (await once(served, "call")) as [ServerRequest, http.ServerResponse];
    response.write("early");
    assert.ok(!tollgate!.signal.aborted);
    await answers[revoked]!("key_revoked");
    assert.match(tollgate!.signal.reason.message, /key_revoked/);
    response.end("late");
    assert.match(await ended, /early.*late/s);
  }
});

test("a call outlasts five seconds of the gates' silence, and no more", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const gates = {} as Gates;
  const answer = scripted(gates);
  const signal = new OpenCalls(gates).watch(get, 1n, () => false);
  now = 5000;
  await answer();
  assert.ok(!signal.aborted);
  now = 5400;
  await answer("overloaded");
  assert.ok(signal.aborted);
});

test("many open calls are not all verified at one moment", async () => {
  const count = 2000;
  const unasked = new Set(Array.from({ length: count }, (_, i) => `Bearer ${i}`));
  let [inThisStep, most] = [0, 0];
  const verify = async (all: string[]) => {
    most = Math.max(most, (inThisStep += all.length));
    queueMicrotask(() => (inThisStep = 0));
    for (const one of all) unasked.delete(JSON.parse(one).authorization);
    return all.map(() => "allowed");
  };
  const calls = new OpenCalls({ verify } as unknown as Gates);
  for (let i = 0; i < count; i++) calls.watch({ ...get, key: `${i}` }, 1n, () => unasked.size === 0);
  while (unasked.size > 0) await new Promise((wake) => setTimeout(wake, 50));
  assert.ok(most <= count / 4, `${most} were verified at once`);
});
