// Node gives a WebSocket's request to a server's `upgrade` listeners, and Express never sees it.
// This puts the guards of the server's Express app before those listeners.
//
// A guard that no app shows is hidden: some function calls it, for paths that nobody can know. It is taken to guard them all.
import { subscribe } from "node:diagnostics_channel";
import { type IncomingMessage, ServerResponse } from "node:http";
import { Server, type Socket } from "node:net";
import { isDeepStrictEqual } from "node:util";
import { type App, atRoot, handlersOf, type Mounted, usedAt } from "./express.js";
import type { Gates } from "./gates.js";
import { WeakList } from "./weaklist.js";

type Guard = (request: IncomingMessage, response: ServerResponse, next: () => void) => void;

/** What has been seen of a guard. */
interface Use {
  gates: Gates;
  /** Those whose plain calls it has had, if it has had any. */
  servers?: WeakSet<Server>;
  /** An `upgrade` listener has called it. */
  byListener?: boolean;
}

const uses = new WeakMap<object, Use>();
const guards = new WeakList<object>();
const apps = new WeakList<App>();
const appOf = new WeakMap<Server, App>();
const intercepted = new WeakSet<Server>();
/** The upgrades that have been given to their listeners. */
const opened = new WeakSet<IncomingMessage>();

// A server's first request may be an upgrade, so a middleware cannot wait to be called before it finds the server.
subscribe("net.server.socket", (message) => intercept((message as { socket: { server: Server } }).socket.server));

// An app must be known before another server's first upgrade, and before Socket.IO or its like takes it off its own. No event tells of either.
for (const name of ["listen", "removeAllListeners"] as const) {
  const original = Server.prototype[name];
  Server.prototype[name] = function (this: Server, ...args: unknown[]) {
    noteApp(this);
    return Reflect.apply(original, this, args);
  };
}

/** Has a middleware decide the upgrades to every path at which it may be in use. */
export function guardUpgrades(guard: object, gates: Gates): void {
  guards.add(guard);
  uses.set(guard, { gates });
}

/** Learns what it can from a request that has reached a guard. */
export function noteCall(guard: object, request: IncomingMessage): void {
  const { app, socket, upgrade } = request as { app?: App; socket: { server?: Server }; upgrade?: boolean };
  const use = uses.get(guard);
  if (!use || !socket.server) return;
  if (upgrade) {
    use.byListener ||= opened.has(request);
    return;
  }
  (use.servers ??= new WeakSet()).add(socket.server);
  noteApp(socket.server, app && outermost(app));
  intercept(socket.server);
}

const outermost = (app: App): App => (app.parent ? outermost(app.parent) : app);

function noteApp(server: Server, app = (server.listeners("request") as App[]).find((listener) => listener.request)): void {
  if (!app || appOf.has(server)) return;
  appOf.set(server, app);
  apps.add(app);
}

function intercept(server: Server): void {
  noteApp(server);
  if (intercepted.has(server)) return;
  intercepted.add(server);
  const emit: (event: string, ...args: unknown[]) => boolean = server.emit.bind(server);
  server.emit = (event: string, ...args: unknown[]) => {
    if (event !== "upgrade") return emit(event, ...args);
    const [request, socket] = args as [IncomingMessage, Socket];
    decide(server, request, socket, () => {
      opened.add(request);
      emit(event, ...args);
    });
    return true;
  };
}

function decide(server: Server, request: IncomingMessage, socket: Socket, open: () => void): void {
  const response = new ServerResponse(request).on("finish", () => socket.destroySoon());
  let due: Mounted[];
  try {
    due = guardsFor(server, request.url!);
    if (due.length > 0) response.assignSocket(socket);
  } catch {
    return void socket.destroy(); // the path cannot be read, or an earlier request on this connection is still being answered
  }
  if (due.length === 0) return open();
  socket.on("error", () => socket.destroy());
  const target = request.url!;
  const next = (): void => {
    const mounted = due.shift();
    if (mounted?.app) Object.setPrototypeOf(request, mounted.app.request!); // as Express does, so that the address follows `trust proxy`
    if (mounted) return (mounted.handler as Guard)(Object.assign(request, asExpressHasIt(mounted, target)), response, next);
    request.url = target;
    for (const name of ["originalUrl", "baseUrl"]) Reflect.deleteProperty(request, name); // a listener may change the URL, and then call a guard
    if (socket.destroyed) return;
    response.detachSocket(socket);
    open();
  };
  next();
}

/** Returns the parts of a request that Express sets for a mounted handler. */
function asExpressHasIt({ path: mount, params }: Mounted, target: string): object {
  const baseUrl = mount.replace(/\/$/, "");
  const path = spellingsOf(target).find((spelling) => spelling.startsWith(baseUrl)) ?? baseUrl;
  const url = baseUrl ? path.slice(baseUrl.length).replace(/^\/?/, "/") + target.replace(/^[^?]*/, "") : target;
  return { body: {}, params: { ...params }, originalUrl: target, baseUrl, url };
}

function guardsFor(server: Server, target: string): Mounted[] {
  const [app, shown] = [appOf.get(server), handlersOf(apps.all())];
  const hidden = guards.all().filter((guard) => !shown.has(guard) && !uses.get(guard)!.gates.closed);
  if (hidden.length > 0 && server.listeners("upgrade").every(followsRecipe)) return [];
  const found = app ? spellingsOf(target).flatMap((path) => usedAt(app, path).filter(({ handler }) => uses.has(handler))) : [];
  if (found.length > 0) return found.filter((one, i) => found.findIndex((other) => isDeepStrictEqual(one, other)) === i);
  const handler = hidden.find((guard) => mayServe(uses.get(guard)!, server));
  return handler ? [{ ...atRoot, handler, app }] : [];
}

/** Reports whether a listener makes a response for its socket, as one must that calls a guard itself. To run it and see would open the socket. */
function followsRecipe(listener: Function): boolean {
  return [".assignSocket(", ".detachSocket("].every((step) => String(listener).includes(step));
}

function mayServe({ servers, byListener }: Use, server: Server): boolean {
  return servers ? servers.has(server) || appOf.has(server) : !byListener;
}

/** A listener may read the path as it came, or through URL, which resolves dots and drops a host. */
function spellingsOf(target: string): string[] {
  return [target.replace(/\?.*/s, ""), new URL(target, "http://host").pathname];
}
