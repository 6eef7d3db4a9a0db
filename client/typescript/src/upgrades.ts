// Node gives a WebSocket's handshake to a server's `upgrade` listeners, and a CONNECT to its `connect` listeners. No middleware sees either.
// So a server keeps both from those listeners, unless guardUpgrades has said what decides them.
import { subscribe } from "node:diagnostics_channel";
import { type IncomingMessage, ServerResponse } from "node:http";
import { Server, type Socket } from "node:net";
import { Duplex } from "node:stream";

/** A middleware, or an Express app or a function that calls one. */
export type UpgradeGuard<Request = IncomingMessage, Response = ServerResponse> = (request: Request, response: Response, next: (error?: unknown) => void) => unknown;

export interface UpgradeOptions {
  /** Picks the upgrades and tunnels that go to the server's listeners undecided. Their headers are all the caller's word. */
  isPublic?: (request: IncomingMessage) => boolean;
}

type Guarding = UpgradeOptions & { guard: UpgradeGuard };

/** How each server whose events have been intercepted is guarded. */
const guards = new WeakMap<Server, Guarding>();

/**
 * Has `guard` see each of a server's upgrades and tunnels. The server's listeners get only those that a middleware has then allowed.
 * Such a socket is closed once its key or session stops working.
 */
export function guardUpgrades<Request extends IncomingMessage, Response extends ServerResponse>(server: Server, guard: UpgradeGuard<Request, Response>, options: UpgradeOptions = {}): void {
  if (!guards.has(server)) intercept(server);
  guards.set(server, { ...options, guard: guard as UpgradeGuard });
}

let refusesUnguarded = false;

/** @internal From now on, every server of the process refuses upgrades and tunnels unless it has a guard. */
export function refuseUnguardedUpgrades(): void {
  if (refusesUnguarded) return;
  refusesUnguarded = true;
  // A server's first request may be an upgrade, so it must be found before it reads any.
  subscribe("net.server.socket", (message) => {
    const { socket } = message as { socket: Socket & { server?: unknown } };
    let { server } = socket;
    refuseAt(server);
    // A listener that does not speak HTTP may hand the socket to one that does, which then names itself here.
    if (server instanceof Server && server.listenerCount("request") === 0) {
      Object.defineProperty(socket, "server", { configurable: true, enumerable: true, get: () => server, set: (other) => refuseAt((server = other)) });
    }
  });
}

/** @internal Has a server refuse upgrades and tunnels, unless it has a guard. */
export function refuseAt(server: unknown): void {
  if (server instanceof Server && !guards.has(server)) guardUpgrades(server, refuse);
}

const advice = "No middleware decided this WebSocket or tunnel, so Tollgate refuses it. Call guardUpgrades(server, guard), or give each middleware webSockets: false.";
let hasAdvised = false;

function refuse(_: IncomingMessage, response: ServerResponse): void {
  if (!hasAdvised) process.emitWarning(advice);
  hasAdvised = true;
  response.writeHead(501, { "content-type": "application/problem+json" }).end(JSON.stringify({ type: "about:blank", title: "Not Implemented", status: 501, detail: advice }));
}

function intercept(server: Server): void {
  const emit: (event: string, ...args: unknown[]) => boolean = server.emit.bind(server);
  server.emit = (event: string, ...args: unknown[]) => {
    if ((event !== "upgrade" && event !== "connect") || server.listenerCount(event) === 0) return emit(event, ...args);
    const [request, output] = args as [IncomingMessage, Socket | ServerResponse];
    const open = () => emit(event, ...args);
    if (output instanceof Duplex) guardSocket(guards.get(server)!, request, output, open);
    else run(guards.get(server)!, request, output, open); // in HTTP/2, a tunnel comes with a response
    return true;
  };
}

/** Lends the socket to a response, so that the guard can refuse as it does any call. */
function guardSocket(guarding: Guarding, request: IncomingMessage, socket: Socket, open: () => void): void {
  socket.on("error", () => socket.destroy());
  const response = new ServerResponse(request).on("finish", () => socket.end(() => socket.destroy()));
  try {
    response.assignSocket(socket);
  } catch {
    return void socket.destroy(); // an earlier request on this connection is still being answered
  }
  run(guarding, request, response, () => {
    response.detachSocket(socket);
    if (!socket.destroyed) open();
  });
}

/** An error of the guard's ends only its call. One of a listener's is the server's own, as it would be with no guard. */
function run({ guard, isPublic }: Guarding, request: IncomingMessage & { tollgate?: unknown }, response: ServerResponse, open: () => void): void {
  const fail = (error: unknown) => {
    process.emitWarning(error instanceof Error ? error : String(error));
    response.destroy();
  };
  const next = (error?: unknown) => {
    if (error) fail(error);
    else if (request.tollgate) process.nextTick(open);
    else refuse(request, response); // Express skips every handler if it cannot read the path
  };
  (async () => (isPublic?.(request) ? process.nextTick(open) : guard(request, response, next)))().catch(fail);
}
