// These need no cluster. A stand-in plays the gate.
import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import net, { type AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import express from "express";
import { Gates, middleware } from "../src/index.js";

const get = { method: "GET", uri: "/", ip: "192.0.2.1", key: "k" };

async function listen(t: TestContext, handler: http.RequestListener): Promise<number> {
  const server = http.createServer(handler).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return (server.address() as AddressInfo).port;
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
