// These need no cluster. A stand-in plays the gate.
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import http from "node:http";
import http2 from "node:http2";
import https from "node:https";
import { syncBuiltinESMExports } from "node:module";
import net, { type AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { Duplex } from "node:stream";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { Code } from "@connectrpc/connect";
import express from "express";
import { createAdmin, Gates, middleware } from "../src/index.js";
import { Hold } from "../src/hold.js";
import { OpenCalls } from "../src/opencalls.js";

const get = { method: "GET", uri: "/", ip: "192.0.2.1", key: "k" };

function listen(t: TestContext, handler: http.RequestListener): Promise<number> {
  return portOf(t, http.createServer(handler));
}

/** Returns a client of a gate that allows everything, unless `answer` gives other headers. */
async function standIn(t: TestContext, answer: (request: http.IncomingMessage) => http.OutgoingHttpHeaders = () => ({})): Promise<Gates> {
  const port = await listen(t, (request, response) => void response.writeHead(200, { "tollgate-decision": "allow", "tollgate-tenant": "acme", ...answer(request) }).end());
  const gates = new Gates({ urls: [`http://127.0.0.1:${port}`], timeoutMs: 60_000 });
  t.after(() => gates.close());
  return gates;
}

/** Sends a request byte for byte, and returns the whole answer. */
function raw(port: number, head: string, body = ""): Promise<string> {
  const socket = net.connect(port, "127.0.0.1");
  socket.write(`${head}\r\nConnection: close\r\n\r\n${body}`);
  return text(socket);
}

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

test("an upgrade listener can be guarded as docs/typescript.md shows", async (t) => {
  const guard = middleware(await standIn(t));
  const server = http.createServer(() => {}).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  server.on("upgrade", (request, socket: net.Socket) => {
    socket.on("error", () => socket.destroy());
    const response = new http.ServerResponse(request).on("finish", () => socket.destroySoon());
    try {
      response.assignSocket(socket);
    } catch {
      return socket.destroy();
    }
    guard(request, response, () => {
      response.detachSocket(socket);
      socket.end(`HTTP/1.1 101 Switching Protocols\r\n\r\n${request.headers["tollgate-tenant"]}`);
    });
  });
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  const head = "GET / HTTP/1.1\r\nHost: a\r\nConnection: upgrade\r\nUpgrade: websocket\r\nTollgate-Tenant: other\r\nAuthorization: Bearer k";
  assert.match(await raw(port, head), /^HTTP\/1.1 101.*acme$/s);
  assert.match(await raw(port, `${head}\r\nAuthorization: Bearer second`), /^HTTP\/1.1 400.*bad_request/s);
  assert.doesNotMatch(await raw(port, `GET / HTTP/1.1\r\nHost: a\r\n\r\n${head}`).catch(String), /400/);
});

test("an app's middleware decides the upgrades under its path, once", async (t) => {
  let asked = 0;
  const gates = await standIn(t, ({ url, headers }) => {
    if (url === "/v1/check") asked++;
    return headers.authorization ? { "tollgate-tenant": headers["x-forwarded-for"] } : { "tollgate-decision": "deny" };
  });
  const app = express().set("trust proxy", true).use("/api", express.Router().use("/v1", middleware(gates))).use("/own", middleware(gates, { webSockets: false }));
  app.use("/from/:ip", middleware<express.Request<{ ip: string }>>(gates, { describe: ({ params }) => params }));
  const server = app.listen(0, "127.0.0.1");
  t.after(() => server.close());
  server.on("upgrade", (request, socket) => {
    const open = () => socket.end(`opened for ${request.headers["tollgate-tenant"]}`);
    if (request.url!.endsWith("again")) middleware(gates, { keyHeader: "X-Api-Key" })(request, new http.ServerResponse(request), open);
    else open();
  });
  await once(server, "listening");
  const key = "\r\nAuthorization: Bearer k\r\nX-Forwarded-For: 203.0.113.7";
  for (const [path, headers, want, checks] of [
    ["/api/v1/events", "", /decision: deny/, 1],
    ["/API/v1?a", "", /decision: deny/, 1],
    ["/public/../api/v1", "", /decision: deny/, 1],
    ["http://a/api/v1", "", /decision: deny/, 1],
    ["/api/v1/events", key, /^opened for 203.0.113.7$/, 1],
    ["/api/v1/again", key, /^opened for 203.0.113.7$/, 1],
    ["/api/v1/again", "\r\nAuthorization: Signed s\r\nX-Api-Key: k", /^opened/, 2],
    ["/from/192.0.2.9/events", key, /^opened for 192.0.2.9$/, 1],
    ["/from/192.0.2.9/again", key, /^opened for 203.0.113.7$/, 2],
    ["/api/v2", "", /^opened for undefined$/, 0],
    ["/own", "", /^opened for undefined$/, 0],
  ] as const) {
    asked = 0;
    assert.match(await raw((server.address() as AddressInfo).port, `GET ${path} HTTP/1.1\r\nHost: a\r\nConnection: upgrade\r\nUpgrade: websocket${headers}`), want, path);
    assert.equal(asked, checks, path);
  }
});

const upgrade = (path: string) => `GET ${path} HTTP/1.1\r\nHost: a\r\nConnection: upgrade\r\nUpgrade: websocket`;

async function portOf(t: TestContext, server: http.Server): Promise<number> {
  t.after(() => server.close().closeAllConnections());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return (server.address() as AddressInfo).port;
}

function behindSocketIO(app: express.Express): http.Server {
  return http.createServer(app).removeAllListeners("request").on("request", (request, response) => app(request, response));
}

/** Each guards /api. The last part says whether /public is known to be unguarded. */
const layouts: [string, (guard: ReturnType<typeof middleware>) => http.Server, boolean][] = [
  ["in a mounted app", (guard) => http.createServer(express().use("/api", express().use(express().use(guard)))), true],
  ["in an app in a router", (guard) => http.createServer(express().use(express.Router().use("/api", express().use(guard)))), true],
  ["behind Socket.IO", (guard) => behindSocketIO(express().use("/api", guard)), true],
  ["in a wrapper", (guard) => http.createServer(express().use("/api", (request, response, next) => guard(request, response, next))), false],
  ["in a wrapped app", (guard, app = express().use("/api", guard)) => http.createServer((request, response) => app(request, response)), true],
  ["in a plain server", (guard) => http.createServer((request, response) => guard(request, response, () => response.end())), false],
];
for (const [where, serve, hasPublicPath] of layouts) {
  test(`a middleware ${where} decides upgrades from the first`, async (t) => {
    const server = serve(middleware(await standIn(t, () => ({ "tollgate-decision": "deny" }))));
    const port = await portOf(t, server.on("upgrade", (_, socket) => socket.end("opened")));
    for (const head of [upgrade("/api"), "GET /api HTTP/1.1\r\nHost: a", upgrade("/api")]) assert.match(await raw(port, head), /decision: deny/);
    assert.equal((await raw(port, upgrade("/public"))) === "opened", hasPublicPath);
    const other = await portOf(t, http.createServer().on("upgrade", (_, socket) => socket.end("opened")));
    assert.equal(await raw(other, upgrade("/api")), "opened");
  });
}

test("a middleware on a route, or in another server's app, leaves upgrades alone", async (t) => {
  const gates = await standIn(t, () => ({ "tollgate-decision": "deny" }));
  await portOf(t, http.createServer(express().use(middleware(gates))));
  const server = http.createServer(express().post("/charges", middleware(gates))).on("upgrade", (_, socket) => socket.end("opened"));
  assert.equal(await raw(await portOf(t, server), upgrade("/")), "opened");
});

test("a listener that follows the recipe is the only one to decide its upgrades", async (t) => {
  const keys: unknown[] = [];
  const gates = await standIn(t, ({ url, headers }) => (url === "/v1/check" && keys.push(headers.authorization), {}));
  const guard = middleware(gates, { describe: ({ url }) => ({ key: url!.split("=")[1] }) });
  const server = http.createServer(express().use(middleware(gates))).on("upgrade", (request, socket: net.Socket) => {
    const response = new http.ServerResponse(request);
    response.assignSocket(socket);
    guard(request, response, () => {
      response.detachSocket(socket);
      socket.end("opened");
    });
  });
  assert.equal(await raw(await portOf(t, server), upgrade("/?key=k")), "opened");
  assert.deepEqual(keys, ["Bearer k"]);
});

test("a later handler cannot take a POST for a method that was not decided", async (t) => {
  const override: express.RequestHandler = (request, _, next) => ((request.method = request.body._method), next());
  const app = express().set("env", "test").use(middleware(await standIn(t)), express.urlencoded(), override, (request, response) => void response.end(`ran ${request.method}`));
  const port = await listen(t, app);
  const post = (uri: string) => raw(port, `POST ${uri} HTTP/1.1\r\nHost: a\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 14`, "_method=DELETE");
  assert.match(await post("/"), /^HTTP\/1.1 400/);
  assert.match(await post("/?_method=delete"), /ran DELETE$/);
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

for (const head of [upgrade("/"), "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2"]) {
  for (const verdict of ["allowed", "key_revoked"]) {
    test(`no byte of a ${head.split(" ")[0]} passes while no gate vouches for it, and then it is ${verdict}`, async (t) => {
      const gate = new EventEmitter();
      const calls = new OpenCalls({ verify: () => new Promise((answer) => gate.emit("asked", answer)) } as unknown as Gates);
      const answer = async (...reasons: string[]) => (await once(gate, "asked"))[0](reasons);
      let [received, heard, send] = ["", "", () => {}];
      const serve = (request: http.IncomingMessage, response: http.ServerResponse, input: NodeJS.ReadableStream, output: NodeJS.WritableStream) => {
        calls.add(request, response, get);
        input.on("data", (bytes) => (received += bytes)).on("error", () => {});
        output.write("early");
        send = () => output.end("late");
      };
      const server = http.createServer((request, response) => serve(request, response, request, response));
      server.on("upgrade", (request, socket) => serve(request, new http.ServerResponse(request), socket, socket));
      const caller = net.connect(await portOf(t, server), "127.0.0.1").on("data", (bytes) => (heard += bytes)).on("error", () => {});
      const closed = new Promise((done) => caller.on("close", done));
      caller.write(`${head}\r\nConnection: close\r\n\r\n`);
      await answer("allowed");
      await answer();
      await answer();
      caller.write("ab");
      send();
      await answer();
      assert.deepEqual([received, heard.includes("late")], ["", false]);
      await answer(verdict);
      await closed;
      assert.deepEqual([received, heard.includes("late")], verdict === "allowed" ? ["ab", true] : ["", false]);
    });
  }
}

test("only a download outlasts its session, which the gate then forgets", async (t) => {
  const known = new Set(["download", "stream"]);
  const reasonFor = ({ session }: { session?: string }) => (!session ? "allowed" : known.delete(session) ? "key_expired" : "session_invalid");
  const calls = new OpenCalls({ verify: async (all: string[]) => all.map((one) => reasonFor(JSON.parse(one))) } as unknown as Gates);
  let finishDownload = () => {};
  const api = http.createServer((request, response) => {
    const session = request.url!.slice(1);
    calls.add(request, response, { key: "key", session, method: "GET", uri: "/", ip: "192.0.2.1" });
    if (session === "download") {
      response.setHeader("content-length", 2);
      finishDownload = () => void response.end("b");
    }
    response.write("a");
  });
  await once(api.listen(0, "127.0.0.1"), "listening");
  t.after(() => api.close().closeAllConnections());
  const get = async (path: string) => (await once(http.get({ host: "127.0.0.1", port: (api.address() as AddressInfo).port, path }), "response"))[0];
  const download = await get("/download");
  await assert.rejects(text(await get("/stream")));
  finishDownload();
  assert.equal(await text(download), "ab");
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

test("with affinity a tagged key goes to its shard's owner, and to another gate if that is stale", async (t) => {
  let numbers = [1, 2, 3];
  let stale = -1;
  const shards = Array.from({ length: 1024 }, (_, shard) => 1 + (shard % 3));
  const ports = numbers.map((_, i) =>
    listen(t, (request, response) => {
      const owners = numbers.map((number, gate) => ({ number, gate: `east/gate-${gate}` }));
      if (request.url === "/v1/owners") response.end(JSON.stringify({ edition: numbers.join(), self: numbers[i], owners, shards }));
      else if (i === stale) response.writeHead(503, { "tollgate-decision": "retry", "tollgate-reason": "stale" }).end();
      else response.writeHead(200, { "tollgate-decision": "allow", "tollgate-tenant": `${i}` }).end();
    }),
  );
  const gates = new Gates({ urls: (await Promise.all(ports)).map((port) => `http://127.0.0.1:${port}`), timeoutMs: 60_000, affinity: true });
  t.after(() => gates.close());
  const gatesFor = async (key: string) => {
    const answers = await Promise.all([1, 2, 3].map(() => gates.check({ ...get, key })));
    return [...new Set(answers.map((answer) => answer.tenant))].sort().join();
  };
  const comesTo = async (key: string, gate: string) => {
    for (let tries = 0; (await gatesFor(key)) !== gate; tries++) {
      assert.ok(tries < 1000, `${key} never came to gate ${gate}`);
      await new Promise((resolve) => setTimeout(resolve, 50));
    }
  };
  await comesTo("tg_3fe12345_x", "2");
  assert.equal(await gatesFor("tg_00112345_x"), "1");
  assert.equal(await gatesFor("an-imported-key"), "0,1,2");
  numbers = [3, 1, 2];
  await comesTo("tg_3fe12345_x", "0");
  stale = 0;
  assert.equal(await gatesFor("tg_3fe12345_x"), "1");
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

/** Returns a gate that allows everything, and the URIs that it was asked about, each with its attribute `a`. */
async function recording(t: TestContext): Promise<[Gates, string[]]> {
  const asked: string[] = [];
  const gates = await standIn(t, ({ url, headers }) => {
    if (url === "/v1/check") asked.push(`${headers["x-forwarded-uri"]}${headers["tollgate-attr-a"] ?? ""}`);
    return {};
  });
  return [gates, asked];
}

test("each guard decides an upgrade as it does a plain call", async (t) => {
  const [gates, asked] = await recording(t);
  const describes: ((request: express.Request) => object)[] = [
    ({ url }) => ({ uri: url }),
    ({ baseUrl, path }) => ({ uri: `${baseUrl}:${path}` }),
    ({ originalUrl }) => ({ uri: originalUrl.toUpperCase() }),
    () => ({ attrs: { a: "+fact" } }),
  ];
  for (const describe of describes) {
    const app = express().use("/v1", middleware(gates, { describe })).use(middleware(gates), (_, response) => void response.end());
    const port = await portOf(t, http.createServer(app).on("upgrade", (request, socket) => socket.end(`${request.url} ${"originalUrl" in request}`)));
    for (const target of ["/v1/a?b", "/V1?b/c", "/v1/"]) {
      await raw(port, `GET ${target} HTTP/1.1\r\nHost: a`);
      const forPlainCall = [...new Set(asked.splice(0))];
      assert.equal(await raw(port, upgrade(target)), `${target} false`);
      assert.deepEqual(asked.splice(0), forPlainCall);
    }
  }
});

test("a socket that is then run through the app, as by express-ws, is charged once", async (t) => {
  const [gates, asked] = await recording(t);
  const app = express().use(middleware(gates), middleware<express.Request>(gates, { describe: ({ originalUrl }) => ({ uri: originalUrl.toLowerCase() }) }));
  app.get("/Events/.websocket", ({ socket, tollgate }) => void socket.end(`opened for ${tollgate?.tenant}`));
  const server = http.createServer(app).on("upgrade", (request) => app(Object.assign(request, { wsHandled: false, url: `${request.url}/.websocket` }), new http.ServerResponse(request)));
  assert.equal(await raw(await portOf(t, server), upgrade("/Events")), "opened for acme");
  assert.deepEqual(asked, ["/Events", "/events"]);
});

test("many open calls are not all verified at one moment", async (t) => {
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
  const request = Object.assign(new http.IncomingMessage(new net.Socket()), { upgrade: true });
  t.after(() => request.socket.destroy());
  for (let i = 0; i < count; i++) calls.add(request, new http.ServerResponse(request), { ...get, key: `${i}` });
  while (unasked.size > 0) await new Promise((wake) => setTimeout(wake, 50));
  assert.ok(most <= count / 4, `${most} were verified at once`);
});

type Guard = ReturnType<typeof middleware>;
const denying = async (t: TestContext) => middleware(await standIn(t, () => ({ "tollgate-decision": "deny" })));
const withSockets = (t: TestContext, handler: http.RequestListener) => portOf(t, http.createServer(handler).on("upgrade", (_, socket) => socket.end("opened")));
const wrapped = (guard: Guard): express.RequestHandler => (request, response, next) => guard(request, response, next);
const deeplyWrapped = (guard: Guard): express.RequestHandler => (request, response, next) => guard(request, response, () => next());
const plainCall = "GET /api HTTP/1.1\r\nHost: a";

/** Marks an assertion as expected to fail, because it shows a bug in docs/known-issues.md. */
function failsAsKnown(id: string, assertion: () => void): void {
  assert.throws(assertion, assert.AssertionError, `${id} is fixed: remove this mark`);
}

for (const [where, serve] of Object.entries<(guard: Guard) => express.Express>({
  "wrapped, and on a route": (guard) => express().use(wrapped(guard)).get("/other", guard),
  "wrapped, and in use elsewhere": (guard) => express().use(wrapped(guard)).use("/other", guard),
  "in a router on a route": (guard) => express().all("/*all", express.Router().use(guard)),
  "beside a handler that has a stack of its own": (guard) => express().use(Object.assign(wrapped((_, __, next) => next()), { stack: [{}], request: "" }), guard),
})) {
  test(`a middleware that is ${where} decides the first upgrade`, async (t) => {
    assert.match(await raw(await withSockets(t, serve(await denying(t))), upgrade("/api")), /decision: deny/);
  });
}

for (const [where, serve] of Object.entries<(guard: Guard) => express.Express>({
  "wrapped in an unusual way, and on a route": (guard) => express().use(deeplyWrapped(guard)).get("/other", guard),
  "behind a rewrite": (guard) => express().use((request, _, next) => ((request.url = `/v1${request.url}`), next())).use("/v1", guard),
})) {
  test(`a middleware that is ${where} decides upgrades once it has had a plain call`, async (t) => {
    const port = await withSockets(t, serve(await denying(t)));
    for (const head of [plainCall, upgrade("/api")]) assert.match(await raw(port, head), /decision: deny/);
  });
  test(`a middleware that is ${where} decides the upgrades before that too`, async (t) => {
    const answer = await raw(await withSockets(t, serve(await denying(t))), upgrade("/api"));
    failsAsKnown("TY3", () => assert.match(answer, /decision: deny/));
  });
}

test("a second server of the same function is guarded before its first plain call", async (t) => {
  for (const throughApp of [true, false]) {
    const guard = await denying(t);
    const app = express().use(guard);
    const handler = (): http.RequestListener => (throughApp ? (request, response) => app(request, response) : (request, response) => guard(request, response, () => {}));
    await raw(await withSockets(t, handler()), plainCall);
    assert.match(await raw(await withSockets(t, handler()), upgrade("/api")), /decision: deny/);
  }
});

test("a wrapped middleware decides the upgrades of the apps that wrap it, and of no other", async (t) => {
  const guard = await denying(t);
  await raw(await withSockets(t, express().use(wrapped(guard))), plainCall);
  assert.match(await raw(await withSockets(t, express().use(deeplyWrapped(guard))), upgrade("/api")), /decision: deny/);
  const open = express().use(express.json()).get("/", (_, response) => void response.end());
  assert.equal(await raw(await withSockets(t, open), upgrade("/api")), "opened");
});

test("a wrapped middleware that has had no plain call leaves another server's upgrades alone", async (t) => {
  const app = express().use(wrapped(await denying(t)));
  await withSockets(t, app);
  const answer = await raw(await withSockets(t, express()), upgrade("/"));
  failsAsKnown("TY6", () => assert.equal(answer, "opened"));
});

test("a library's catcher of errors is not taken for a wrapper of the middleware", async (t) => {
  const catching = (handler: express.RequestHandler): express.RequestHandler => async (request, response, next) => {
    await Promise.resolve(handler(request, response, next)).catch(next);
  };
  const app = express().use(catching((_, __, next) => next())).use("/api", await denying(t));
  assert.equal(await raw(await withSockets(t, app), upgrade("/public")), "opened");
});

test("no plain call closes a public path's sockets", async (t) => {
  const guard = await denying(t);
  const port = await withSockets(t, express().use(express.json()).use("/api", guard).post("/charges", guard));
  for (const call of ["GET /api", "GET /API/a?b", "GET http://a/api/../b", "GET /api/../b", "POST /charges"]) {
    assert.match(await raw(port, `${call} HTTP/1.1\r\nHost: a`), /decision: deny/, call);
  }
  assert.equal(await raw(port, upgrade("/public")), "opened");
});

test("an app whose requests cannot be set up loses only the socket", async (t) => {
  const app = express().use(await denying(t));
  Object.defineProperty(app.request, "body", { get: () => "fixed" });
  assert.equal(await raw(await withSockets(t, app), upgrade("/")), "");
});

test("a mounted app may hand a request back in a later turn, as Express 4's does", async (t) => {
  const inner = express();
  const handedBack = new EventEmitter();
  function mounted_app(request: express.Request, response: express.Response, next: () => void) {
    const outer = request.app as express.Express;
    setImmediate(() => {
      Object.setPrototypeOf(request, outer.request);
      Object.setPrototypeOf(response, outer.response);
      next();
      handedBack.emit("done");
    });
    Object.setPrototypeOf(request, inner.request);
  }
  const done = once(handedBack, "done");
  assert.match(await raw(await withSockets(t, express().use(await denying(t), mounted_app)), upgrade("/")), /decision: deny/);
  await done;
});

for (const [what, change, isHeld] of [
  ["keeps a name in request.stream", (request) => Object.assign(request, { stream: "news" }), true],
  ["keeps an object in request.stream", (request) => Object.assign(request, { stream: {} }), true],
  ["makes its socket impossible to hold", ({ socket }) => Object.defineProperty(socket, "_write", { value: socket._write }), false],
] as [string, (request: http.IncomingMessage) => void, boolean][]) {
  test(`no byte passes in a gate's pause if a handler ${what}`, async (t) => {
    const gate = new EventEmitter();
    const calls = new OpenCalls({ verify: () => new Promise((answer) => gate.emit("asked", answer)) } as unknown as Gates);
    const answer = async (...reasons: string[]) => (await once(gate, "asked"))[0](reasons);
    let [heard, send] = ["", () => {}];
    const port = await listen(t, (request, response) => {
      change(request);
      calls.add(request, response, get);
      response.write("early");
      send = () => response.end("late");
    });
    const caller = net.connect(port, "127.0.0.1").on("data", (bytes) => (heard += bytes));
    const closed = once(caller, "close");
    caller.write(`${plainCall}\r\nConnection: close\r\n\r\n`);
    await answer("allowed");
    await answer();
    await new Promise(setImmediate);
    send();
    if (isHeld) await answer();
    assert.ok(!heard.includes("late"));
    if (isHeld) await answer("allowed");
    await closed;
    assert.equal(heard.includes("late"), isHeld);
  });
}

/** Returns open calls whose gate waits for the test, and a function that answers its next question and lets that take effect. */
function scriptedCalls(): [OpenCalls, (...reasons: string[]) => Promise<void>] {
  const waiting: ((reasons: string[]) => void)[] = [];
  const gate = new EventEmitter();
  const verify = () => new Promise((answer) => gate.emit("asked", waiting.push(answer)));
  const answer = async (...reasons: string[]) => {
    if (waiting.length === 0) await once(gate, "asked");
    waiting.shift()!(reasons);
    await new Promise(setImmediate);
  };
  return [new OpenCalls({ verify } as unknown as Gates), answer];
}

/** Sends a request to a new server, and returns the call as the server has it, and the caller's socket. */
async function openCall(t: TestContext, head: string): Promise<[http.IncomingMessage, http.ServerResponse, net.Socket]> {
  const server = http.createServer();
  const caller = net.connect(await portOf(t, server), "127.0.0.1").on("error", () => {});
  t.after(() => caller.destroy());
  caller.write(`${head}\r\n\r\n`);
  const [request, response] = await once(server, "request");
  return [request, response, caller];
}

for (const [how, accept] of Object.entries<(response: http.ServerResponse) => unknown>({
  "on the socket": ({ socket }) => socket!.write("HTTP/1.1 101 Switching Protocols\r\n\r\n"),
  "through its response": (response) => response.writeHead(101).end(),
})) {
  test(`a revocation closes a WebSocket that a route accepted ${how}`, async (t) => {
    const [calls, answer] = scriptedCalls();
    const [request, response] = await openCall(t, upgrade("/"));
    calls.add(request, response, get);
    accept(response);
    await answer("key_revoked");
    assert.ok(request.socket.destroyed);
  });
}

test("no frame of a route's WebSocket is received while no gate vouches for it", async (t) => {
  const now = performance.now();
  t.mock.method(performance, "now", () => now); // so that the doubt stays brief on a slow machine
  const [calls, answer] = scriptedCalls();
  const [request, response] = await openCall(t, upgrade("/"));
  calls.add(request, response, get);
  let received = "";
  request.socket.removeAllListeners("data").on("data", (bytes) => (received += bytes));
  await answer();
  request.socket.push("frame");
  await new Promise(setImmediate);
  assert.equal(received, "");
  await answer("allowed");
  assert.equal(received, "frame");
});

test("a call that offers an upgrade and gets a plain answer is a plain call", async (t) => {
  for (const protocol of ["websocket", "h2c"]) {
    const [calls, answer] = scriptedCalls();
    const [request, response] = await openCall(t, upgrade("/").replace("websocket", protocol));
    calls.add(request, response, get);
    if (protocol === "websocket") response.write("just begun");
    await answer("key_revoked");
    assert.ok(!request.socket.destroyed, protocol);
  }
});

/** Returns the port of a listener that hands each connection to a server in a later turn, as a multiplexer does. */
async function handingTo(t: TestContext, server: http.Server): Promise<number> {
  server.on("upgrade", (_, socket) => socket.end("opened"));
  const outer = net.createServer({ pauseOnConnect: true }, (socket) => setImmediate(() => server.emit("connection", socket) && socket.resume()));
  t.after(() => outer.close());
  await once(outer.listen(0, "127.0.0.1"), "listening");
  return (outer.address() as AddressInfo).port;
}

test("a server that is handed its connections has its first upgrade decided, and no other server has", async (t) => {
  const guarded = await handingTo(t, http.createServer(express().use("/api", await denying(t))));
  for (const other of [await handingTo(t, http.createServer(express())), await handingTo(t, http.createServer())]) {
    assert.equal(await raw(other, upgrade("/api")), "opened");
  }
  const atListening = await raw(await withSockets(t, express()), upgrade("/api"));
  failsAsKnown("TY6", () => assert.equal(atListening, "opened"));
  assert.match(await raw(guarded, upgrade("/api")), /decision: deny/);
  assert.equal(await raw(guarded, upgrade("/public")), "opened");
});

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

/** Cuts an answer in HTTP/1.0 once its first part has arrived, and returns what its caller saw of the end. */
async function endOfCutAnswer(t: TestContext, where: net.ListenOptions): Promise<string> {
  const [calls, answer] = scriptedCalls();
  const server = http.createServer((request, response) => {
    calls.add(request, response, get);
    response.write("half");
  });
  t.after(() => server.close().closeAllConnections());
  await once(server.listen(where), "listening");
  const caller = where.path ? net.connect(where.path) : net.connect((server.address() as AddressInfo).port, "127.0.0.1");
  const end = once(caller, "end").then(() => "whole", ({ code }) => code);
  caller.write("GET / HTTP/1.0\r\n\r\n");
  await once(caller, "data");
  await answer("allowed");
  await answer("key_revoked");
  return end;
}

test("an answer that is cut in HTTP/1.0 does not look whole", async (t) => {
  assert.equal(await endOfCutAnswer(t, { port: 0, host: "127.0.0.1" }), "ECONNRESET");
});

test("an answer that is cut in HTTP/1.0 does not look whole on a Unix socket", async (t) => {
  const end = await endOfCutAnswer(t, { path: `${tmpdir()}/tollgate-${crypto.randomUUID().slice(0, 8)}` });
  failsAsKnown("UE3", () => assert.notEqual(end, "whole"));
});

test("a download whose length Node added outlasts an expiry, but not a revocation", async (t) => {
  const [calls, answer] = scriptedCalls();
  const [request, response] = await openCall(t, plainCall);
  calls.add(request, response, get);
  response.end(Buffer.alloc(64 << 20)); // more than the kernel takes for a caller that does not read
  await answer("allowed");
  await answer("key_expired");
  assert.ok(!request.socket.destroyed);
  await answer("key_revoked");
  assert.ok(request.socket.destroyed);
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

for (const method of ["GET", "POST"]) {
  test(`a revocation spares the awaited answer to a ${method} in HTTP/2, and visibly cuts a long one`, async (t) => {
    const [calls, answer] = scriptedCalls();
    const served = new EventEmitter();
    const session = await overHttp2(t, (request, response) => {
      calls.add(request, response, get);
      served.emit("call", response, request.socket);
    });
    const call = session.request({ ":method": method }).on("error", () => {}).end().resume();
    const closed = new Promise((done) => call.on("close", done));
    const [response, socket] = await once(served, "call");
    await answer("allowed");
    await new Promise((done) => session.ping(done)); // so the server has all that was sent
    await answer("key_revoked");
    assert.ok(!socket.destroyed);
    response.write("half");
    await answer("key_revoked");
    await answer("key_revoked");
    await closed;
    assert.equal(call.rstCode, http2.constants.NGHTTP2_INTERNAL_ERROR);
  });
}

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

for (const isHanded of [false, true]) {
  test(`a server that never listens${isHanded ? ", but is handed a connection," : ""} leaves its app's middleware to a server that wraps the app`, async (t) => {
    const app = express().use(await denying(t));
    const spare = http.createServer(app);
    if (isHanded) assert.match(await raw(await handingTo(t, spare), upgrade("/api")), /decision: deny/);
    for (const wrapper of [(request, response) => app(request, response), express().use((request, response) => app(request, response))] as http.RequestListener[]) {
      const server = http.createServer(wrapper).on("upgrade", (_, socket) => socket.end("opened"));
      assert.match(await raw(await portOf(t, server), upgrade("/api")), /decision: deny/);
    }
  });
}

test("a server whose app was replaced before it listened has the new app's middleware", async (t) => {
  const first = express();
  const app = express().use(await denying(t));
  await listen(t, app); // so the middleware is not taken for a wrapped one
  const server = http.createServer(first).off("request", first).on("request", app).on("upgrade", (_, socket) => socket.end("opened"));
  assert.match(await raw(await portOf(t, server), upgrade("/api")), /decision: deny/);
});

test("a spare server leaves its app's middleware to a wrapping server that is handed its connections", async (t) => {
  const app = express().use(await denying(t));
  http.createServer(app);
  const answer = await raw(await handingTo(t, http.createServer((request, response) => app(request, response))), upgrade("/api"));
  failsAsKnown("TY3", () => assert.match(answer, /decision: deny/));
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

test("a connection that is no socket can be written to after a hold", () => {
  const [connection, written] = bareConnection();
  const hold = new Hold(connection, "_write", "_writev");
  hold.begin();
  for (const part of "abc") connection.write(part);
  assert.deepEqual(written, []);
  hold.release();
  assert.deepEqual(written, ["a", "b", "c"]);
});

for (const hearsErrors of [true, false]) {
  test(`an upload that is cut in HTTP/2 does not end, for a handler ${hearsErrors ? "with" : "without"} an error listener`, async (t) => {
    const [calls, answer] = scriptedCalls();
    const served = new EventEmitter();
    const seen: string[] = [];
    const session = await overHttp2(t, (request, response) => {
      calls.add(request, response, get);
      request.on("data", () => served.emit("data", response)).on("end", () => seen.push("end"));
      if (hearsErrors) request.on("error", () => seen.push("error"));
    });
    session.request({ ":method": "PUT", "content-length": 8 }).on("error", () => {}).write("half");
    const [response] = await once(served, "data");
    await Promise.all([once(response, "close"), answer("key_expired")]);
    await new Promise(setImmediate);
    assert.deepEqual(seen, hearsErrors ? ["error"] : []);
  });
}

test("a server that wraps an app is guarded though another serves that app directly", async (t) => {
  const app = express().use(await denying(t));
  await listen(t, app);
  const server = http.createServer((request, response) => app(request, response)).on("upgrade", (_, socket) => socket.end("opened"));
  const answer = await raw(await portOf(t, server), upgrade("/api"));
  failsAsKnown("UJ4", () => assert.match(answer, /decision: deny/));
});

test("an upload that is cut in HTTP/2 closes once", async (t) => {
  const [calls, answer] = scriptedCalls();
  const served = new EventEmitter();
  let closes = 0;
  const session = await overHttp2(t, (request, response) => {
    calls.add(request, response, get);
    request.on("data", () => served.emit("data", response)).on("close", () => closes++);
  });
  session.request({ ":method": "PUT", "content-length": 8 }).on("error", () => {}).write("half");
  const [response] = await once(served, "data");
  await Promise.all([once(response, "close"), answer("key_expired")]);
  await new Promise(setImmediate);
  failsAsKnown("UJ5", () => assert.equal(closes, 1));
});
