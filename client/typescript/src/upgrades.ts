// Node gives a WebSocket's request to a server's `upgrade` listeners, and Express never sees it.
// This puts the guards of the server's Express app before those listeners.
//
// A guard is hidden in a server if some function calls it there, for paths that nobody can know. It is taken to guard them all.
import { subscribe } from "node:diagnostics_channel";
import { Server as HttpServer, type IncomingMessage, ServerResponse } from "node:http";
import { Server as HttpsServer } from "node:https";
import { Server, type Socket } from "node:net";
import { isDeepStrictEqual } from "node:util";
import { contain } from "./contain.js";
import { type App, atRoot, handlersOf, isApp, isOnRoute, type Mounted, routerOf, usedAt } from "./express.js";
import type { Gates } from "./gates.js";
import { followsRecipe, isWrapper, mayPassOn } from "./sources.js";
import { WeakList } from "./weaklist.js";

type Guard = (request: IncomingMessage, response: ServerResponse, next: () => void) => void;

/** What has been seen of a guard. */
interface Use {
  gates: Gates;
  hasHadPlainCall?: boolean;
  /** The servers that have given it a plain call which their app's routers do not explain. */
  hiddenIn: WeakSet<Server>;
  /** An `upgrade` listener has called it. */
  byListener?: boolean;
}

const uses = new WeakMap<object, Use>();
const guards = new WeakList<object>();
const apps = new WeakList<App>();
const servers = new WeakList<Server>();
const appOf = new WeakMap<Server, App>();
/** The apps that are known to be served. Any other may belong to a spare server, and really be called by a function in another. */
const servedApps = new WeakSet<App>();
/** The servers that have accepted a connection themselves, or given a guard a plain call. */
const serving = new WeakSet<Server>();
const intercepted = new WeakSet<Server>();
/** The upgrades that have been given to their listeners. */
const opened = new WeakSet<IncomingMessage>();

// A server's first request may be an upgrade, so a middleware cannot wait to be called before it finds the server.
subscribe("net.server.socket", (message) => {
  const { socket } = message as { socket: Socket & { server: Server } };
  contain(socket, () => noteServing(socket.server));
});

// That channel does not name a server which is handed its connections. Tracers may have given the subclasses an `emit` that skips Server's.
for (const { prototype } of [Server, HttpServer, HttpsServer]) before(prototype, "emit", (server, event) => event === "connection" && intercept(server));

// An app must be known before another server's first upgrade, and before Socket.IO or its like takes it off its own. No event tells of either.
for (const name of ["listen", "removeAllListeners"] as const) before(Server.prototype, name, (server) => noteServedApp(server));
for (const name of ["on", "addListener"] as const) before(Server.prototype, name, (_, event, listener) => event === "request" && isApp(listener) && apps.add(listener));

/** Runs a step before each call of a method. An inherited one is looked up each time, since others may yet replace it. */
function before(prototype: Server, name: keyof Server, step: (server: Server, ...args: unknown[]) => unknown): void {
  const own = Object.hasOwn(prototype, name) ? prototype[name] : undefined;
  function value(this: Server, ...args: unknown[]): unknown {
    step(this, ...args);
    return Reflect.apply(own ?? Object.getPrototypeOf(prototype)[name], this, args);
  }
  Object.assign(prototype, { [name]: value });
}

/** Has a middleware decide the upgrades to every path at which it may be in use. */
export function guardUpgrades(guard: object, gates: Gates): void {
  guards.add(guard);
  uses.set(guard, { gates, hiddenIn: new WeakSet() });
}

/** Learns what it can from a request that has reached a guard. */
export function noteCall(guard: object, request: IncomingMessage): void {
  const { app, socket, upgrade } = request as { app?: unknown; socket: { server?: Server }; upgrade?: unknown };
  const [use, server] = [uses.get(guard), socket.server];
  if (!use || !(server instanceof Server)) return;
  if (upgrade === true) {
    use.byListener ||= opened.has(request);
    return;
  }
  use.hasHadPlainCall = true;
  noteApp(server, isApp(app) ? outermost(app) : undefined);
  noteServing(server);
  if (!use.hiddenIn.has(server) && isHiddenFor(request, guard, appOf.get(server))) use.hiddenIn.add(server);
}

/** Reports whether an app's routers do not show how a plain call came to a guard. */
function isHiddenFor(request: IncomingMessage & { originalUrl?: string; route?: unknown }, guard: object, app?: App): boolean {
  if (!app) return true;
  if (isOnRoute(guard, request.route)) return false;
  const target = request.originalUrl ?? request.url!;
  const isPlain = URL.canParse(target, "http://host") && new Set(spellingsOf(target)).size === 1;
  if (!isPlain) return !handlersOf([routerOf(app)]).has(guard); // or a caller could close the public sockets with one odd path
  return !usedAt(app, spellingsOf(target)[0]).some(({ handler }) => handler === guard);
}

const outermost = (app: App): App => (isApp(app.parent) ? outermost(app.parent) : app);

function noteApp(server: Server, app = (server.listeners("request") as unknown[]).find(isApp)): void {
  if (!app || appOf.has(server)) return;
  appOf.set(server, app);
  apps.add(app);
}

function noteServedApp(server: Server): void {
  noteApp(server);
  const app = appOf.get(server);
  if (app) servedApps.add(app);
}

function noteServing(server: Server): void {
  noteServedApp(server);
  serving.add(server);
  intercept(server);
}

function intercept(server: Server): void {
  noteApp(server);
  if (intercepted.has(server)) return;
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
  intercepted.add(server);
  servers.add(server);
}

function decide(server: Server, request: IncomingMessage, socket: Socket, open: () => void): void {
  let [due, response]: [Mounted[], ServerResponse?] = [[]];
  try {
    response = new ServerResponse(request).on("finish", () => socket.end(() => socket.destroy()));
    due = guardsFor(server, request.url!);
    if (due.length > 0) response.assignSocket(socket);
  } catch {
    return void socket.destroy(); // the path cannot be read, or an earlier request on this connection is still being answered
  }
  if (due.length === 0) return open();
  socket.on("error", () => socket.destroy());
  const target = request.url!;
  const ask = (mounted: Mounted): void => {
    if (mounted.app) Object.setPrototypeOf(request, mounted.app.request!); // as Express does, so that the address follows `trust proxy`
    (mounted.handler as Guard)(Object.assign(request, asExpressHasIt(mounted, target)), response, next);
  };
  const restore = (): void => {
    request.url = target;
    for (const name of ["originalUrl", "baseUrl"]) Reflect.deleteProperty(request, name); // a listener may change the URL, and then call a guard
    response.detachSocket(socket);
  };
  const next = (): void => {
    const mounted = due.shift();
    contain(socket, mounted ? () => ask(mounted) : restore);
    if (!mounted && !socket.destroyed) open();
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
  // Beside a server that is only handed connections, an app that is not served yet is likely to be waiting for its own.
  const shown = handlersOf(apps.all().filter((app) => servedApps.has(app) || !serving.has(server)).map(routerOf));
  const unshown = guards.all().filter((guard) => isLive(guard) && !shown.has(guard));
  if (server.listeners("upgrade").every(followsRecipe)) return unshown.length > 0 ? [] : guardsAmong(handlersAt(server, target));
  const guardsOf = (one: Server): Mounted[] => {
    const used = handlersAt(one, target);
    const [found, app] = [guardsAmong(used), appOf.get(one)];
    const handler = found.length === 0 && hiddenGuard(one, used, unshown);
    return handler ? [{ ...atRoot, handler, app }] : found;
  };
  const own = guardsOf(server);
  if (own.length > 0 || appOf.has(server)) return own;
  // Servers whose listeners have one text are taken for one API, on HTTP and HTTPS, say.
  const twins = servers.all().filter((other) => String(other.listeners("request")) === String(server.listeners("request")));
  return twins.map((twin) => guardsOf(twin).filter(({ handler }) => isLive(handler))).find((due) => due.length > 0) ?? [];
}

const isLive = (guard: object): boolean => !uses.get(guard)!.gates.closed;

function handlersAt(server: Server, target: string): Mounted[] {
  const app = appOf.get(server);
  return app ? spellingsOf(target).flatMap((path) => usedAt(app, path)) : [];
}

function guardsAmong(used: Mounted[]): Mounted[] {
  const found = used.filter(({ handler }) => uses.has(handler));
  return found.filter((one, i) => found.findIndex((other) => isDeepStrictEqual(one, other)) === i);
}

/** Returns the guard that is most surely hidden in a server, given the handlers that it has for a path and the guards that no app shows. */
function hiddenGuard(server: Server, used: Mounted[], unshown: object[]): object | undefined {
  const [app, live] = [appOf.get(server), guards.all().filter(isLive)];
  const ofSameApp = app ? servers.all().filter((other) => appOf.get(other) === app) : [server];
  const own = handlersOf(app ? [routerOf(app)] : []);
  const wasCalledHere = (guard: object) => ofSameApp.some((one) => uses.get(guard)!.hiddenIn.has(one));
  const mayBeCalledHere = (guard: object) => {
    const { hasHadPlainCall, byListener } = uses.get(guard)!;
    return hasHadPlainCall ? [...own].some(mayPassOn) : !byListener;
  };
  const mayBeWrappedToo = (guard: object) => own.has(guard) && used.some(({ handler }) => isWrapper(handler));
  return live.find(wasCalledHere) ?? unshown.find(mayBeCalledHere) ?? live.find(mayBeWrappedToo);
}

/** A listener may read the path as it came, or through URL, which resolves dots and drops a host. */
function spellingsOf(target: string): [string, string] {
  return [target.replace(/\?.*/s, ""), new URL(target, "http://host").pathname];
}
