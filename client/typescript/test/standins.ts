// What the tests that need no cluster share.
import { once } from "node:events";
import http from "node:http";
import net, { type AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { Gates } from "../src/index.js";

export async function portOf(t: TestContext, server: http.Server): Promise<number> {
  t.after(() => server.close().closeAllConnections());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return (server.address() as AddressInfo).port;
}

export function listen(t: TestContext, handler: http.RequestListener): Promise<number> {
  return portOf(t, http.createServer(handler));
}

/** Returns a client of a gate that allows everything, unless `answer` gives other headers. */
export async function standIn(t: TestContext, answer: (request: http.IncomingMessage) => http.OutgoingHttpHeaders = () => ({})): Promise<Gates> {
  const port = await listen(t, (request, response) => void response.writeHead(200, { "tollgate-decision": "allow", "tollgate-tenant": "acme", ...answer(request) }).end());
  const gates = new Gates({ urls: [`http://127.0.0.1:${port}`], timeoutMs: 60_000 });
  t.after(() => gates.close());
  return gates;
}

/** Sends a request byte for byte, and returns the whole answer. */
export function raw(port: number, head: string, body = ""): Promise<string> {
  const socket = net.connect(port, "127.0.0.1");
  socket.write(`${head}\r\nConnection: close\r\n\r\n${body}`);
  return text(socket);
}
