// Node gives a WebSocket's request to a server's `upgrade` listeners, and Express never sees it.
// This puts the guards of the server's Express app before those listeners.
import { subscribe } from "node:diagnostics_channel";
import { type IncomingMessage, ServerResponse } from "node:http";
import type { Server, Socket } from "node:net";
import { isDeepStrictEqual } from "node:util";

type Guard = (request: IncomingMessage, response: ServerResponse, next: () => void) => void;

/** These three are Express's own, as its releases 4 and 5 have them. */
type App = { request?: object; parent?: App; _router?: Router; router?: Router };
type Router = { stack?: Layer[] };
type Layer = Match & { handle: Guard & Router; route?: unknown; match(path: string): boolean | Match };

/** The part of a path at which a handler is mounted, and the parameters in it. */
type Match = { path: string; params: object };
type Mounted = Match & { guard: Guard };

const guards = new WeakSet<object>();
const servers = new WeakSet<Server>();
let subscribed = false;

/** Has a middleware decide the upgrades to every path at which an app uses it. */
export function guardUpgrades(guard: object): void {
  guards.add(guard);
  // A server's first request may be an upgrade, so the middleware cannot wait to be called before it finds the server.
  if (!subscribed) subscribe("net.server.socket", noteConnection);
  subscribed = true;
}

function noteConnection(message: unknown): void {
  const { server } = (message as { socket: { server: Server } }).socket;
  intercept(server, (server.listeners("request") as App[]).find((listener) => listener.request));
}

/** Finds an app that something else stands before, as Socket.IO does, by a request that has reached it. */
export function noteApp(request: IncomingMessage): void {
  const { app, socket } = request as { app?: App; socket: { server?: Server } };
  if (socket.server && !app?.parent) intercept(socket.server, app);
}

function intercept(server: Server, app?: App): void {
  if (!app || servers.has(server)) return;
  servers.add(server);
  const emit: (event: string, ...args: unknown[]) => boolean = server.emit.bind(server);
  server.emit = (event: string, ...args: unknown[]) => {
    if (event !== "upgrade") return emit(event, ...args);
    decide(app, args[0] as IncomingMessage, args[1] as Socket, () => emit(event, ...args));
    return true;
  };
}

function decide(app: App, request: IncomingMessage, socket: Socket, open: () => void): void {
  const response = new ServerResponse(request).on("finish", () => socket.destroySoon());
  let due: Mounted[];
  try {
    const found = spellingsOf(request.url!).flatMap((path) => guardsAt(routerOf(app), path, { path: "", params: {} }));
    due = found.filter((one, i) => found.findIndex((other) => isDeepStrictEqual(one, other)) === i);
    if (due.length > 0) response.assignSocket(socket);
  } catch {
    return void socket.destroy(); // the path cannot be read, or an earlier request on this connection is still being answered
  }
  if (due.length === 0) return open();
  socket.on("error", () => socket.destroy());
  Object.setPrototypeOf(request, app.request!); // as Express does, so that the address follows `trust proxy`
  const next = (): void => {
    const mounted = due.shift();
    if (mounted) return mounted.guard(Object.assign(request, { body: {}, params: mounted.params, baseUrl: mounted.path }), response, next);
    if (socket.destroyed) return;
    response.detachSocket(socket);
    open();
  };
  next();
}

/** Express 4 throws when it is asked for `router`. */
function routerOf(app: App): Router {
  return ("lazyrouter" in app ? app._router : app.router) ?? {};
}

/** A listener may read the path as it came, or through URL, which resolves dots and drops a host. */
function spellingsOf(target: string): string[] {
  return [target.replace(/\?.*/s, ""), new URL(target, "http://host").pathname];
}

function guardsAt({ stack = [] }: Router, path: string, outer: Match): Mounted[] {
  return stack.flatMap((layer) => {
    const match = !layer.route && layer.match(path);
    if (!match) return [];
    const own = match === true ? layer : match;
    const mount = { path: outer.path + own.path, params: { ...outer.params, ...own.params } };
    return guards.has(layer.handle) ? [{ ...mount, guard: layer.handle }] : guardsAt(layer.handle, path.slice(own.path.length).replace(/^\/?/, "/"), mount);
  });
}
