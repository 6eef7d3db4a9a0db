// These need no cluster. A stand-in plays the gate.
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import http2 from "node:http2";
import net, { type AddressInfo } from "node:net";
import { json, text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import express from "express";
import { Gates, middleware, RefusedError } from "../src/index.js";
import { listen, raw } from "./standins.js";

interface Settlement {
  ticket: string;
  cost?: string;
  status: number;
}

/** A gate that gives each call its path for a ticket. It answers 503 to as many batches as `refusals` says. */
async function ticketing(t: TestContext, refusals = 0) {
  const [batches, settled] = [[] as Settlement[][], new EventEmitter()];
  const port = await listen(t, async (request, response) => {
    if (request.url !== "/v1/settle") {
      const headers = { "tollgate-decision": "allow", "tollgate-tenant": "acme", "tollgate-ticket": `for${request.headers["x-forwarded-uri"]}` };
      return void response.writeHead(200, { ...headers, "cost-shown": `${request.headers["tollgate-cost"]}` }).end();
    }
    const batch = (await json(request)) as Settlement[];
    const isDown = refusals-- > 0;
    response.end(JSON.stringify(batch.map(({ ticket }) => (isDown ? { status: 503 } : ticket === "old" ? { status: 410, reason: "ticket_expired" } : { status: 204 }))));
    if (isDown) return;
    batches.push(batch);
    for (const { ticket, cost, status } of batch) settled.emit(ticket, [status, cost]);
  });
  const gates = new Gates({ urls: [`http://127.0.0.1:${port}`], timeoutMs: 60_000 });
  t.after(() => gates.close());
  return { gates, batches, settlementOf: async (path: string) => (await once(settled, `for${path}`))[0] };
}

test("the middleware settles by the response, and the caller sees neither ticket nor cost", async (t) => {
  const { gates, settlementOf } = await ticketing(t);
  const app = express().set("env", "test").use(middleware(gates));
  app.get("/header", (_, response) => void response.set("Tollgate-Cost", "7, tokens=9").send("a"));
  app.get("/head", (_, response) => void response.writeHead(201, ["Tollgate-Cost", "0", "Other", "kept"]).end());
  app.get("/trailer", (_, response) => {
    response.setHeader("tollgate-cost", "cents=1, tokens=1").write("a");
    response.addTrailers({ "Tollgate-Cost": "tokens=5" });
    response.end();
  });
  app.get("/call", (request, response) => {
    response.json({ ...request.tollgate, version: undefined });
    request.tollgate!.setCost({ meters: { tokens: 3 } });
  });
  app.get("/malformed", (_, response) => void response.set("Tollgate-Cost", "-1").sendStatus(503));
  app.get("/throws", () => assert.fail("as the test means it to"));
  const port = await listen(t, app);
  const wanted = {
    "/header": [200, "7, tokens=9"], "/head": [201, "0"], "/trailer": [200, "cents=1, tokens=5"],
    "/call": [200, "tokens=3"], "/malformed": [503, undefined], "/throws": [500, undefined],
  };
  for (const [path, want] of Object.entries(wanted)) {
    const settlement = settlementOf(path);
    assert.doesNotMatch(await raw(port, `GET ${path} HTTP/1.1\r\nHost: a\r\nTollgate-Ticket: forged\r\nTollgate-Cost: 1`), /tollgate-(cost|ticket)|for\//i);
    assert.deepEqual(await settlement, want, path);
  }
});

test("the middleware settles in HTTP/2", async (t) => {
  const { gates, settlementOf } = await ticketing(t);
  const guard = middleware(gates);
  const server = http2.createServer((request, response) => guard(request as never, response as never, () => response.writeHead(202, { "tollgate-cost": "4" }).end("a")));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const session = http2.connect(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  t.after(() => [session.close(), server.close()]);
  const [settlement, stream] = [settlementOf("/"), session.request().end()];
  const [[headers]] = await Promise.all([once(stream, "response"), text(stream)]);
  assert.deepEqual([headers["tollgate-cost"], await settlement], [undefined, [202, "4"]]);
});

test("a call whose caller has left is settled with its handler's cost, and not by a failure that came later", async (t) => {
  const { gates, settlementOf } = await ticketing(t);
  let caller: net.Socket;
  const app = express().use(middleware(gates), (request, response) => {
    caller.destroy();
    if (request.path === "/ends") response.once("close", () => setImmediate(() => response.set("Tollgate-Cost", "6").sendStatus(500)));
  });
  const port = await listen(t, app);
  for (const [path, cost] of [["/ends", "6"], ["/hangs", undefined]] as const) {
    (caller = net.connect(port, "127.0.0.1")).write(`GET ${path} HTTP/1.1\r\nHost: a\r\n\r\n`);
    assert.deepEqual(await settlementOf(path), [0, cost]);
  }
});

test("settlements share a request, are retried after a 503, and are flushed by close", async (t) => {
  const { gates, batches } = await ticketing(t, 2);
  const results = Promise.allSettled(["a", "old", "b"].map((ticket) => gates.settle(ticket, { cost: 0 })));
  await gates.close();
  assert.deepEqual(batches.map((batch) => batch.map(({ ticket }) => ticket)), [["a", "old", "b"]]);
  assert.deepEqual((await results).map((result) => (result.status === "rejected" ? result.reason.answer.reason : "")), ["", "ticket_expired", ""]);
});

test("no part of a cost can write another", async (t) => {
  const { gates } = await ticketing(t);
  const get = { method: "GET", uri: "/", ip: "192.0.2.1", key: "k" };
  assert.equal((await gates.check({ ...get, cost: 2, meters: { tokens: 1200n } })).headers["cost-shown"], "2, tokens=1200");
  for (const costs of [{ cost: "tokens=1" }, { meters: { "a=1, b": 1 } }, { meters: { "": 1 } }, { meters: { a: "1, b=1" } }, { cost: 1.5 }, { cost: 2 ** 31 }] as object[]) {
    assert.equal((await gates.check({ ...get, ...costs })).reason, "bad_request");
    await assert.rejects(gates.settle("a", costs), RefusedError);
  }
});
