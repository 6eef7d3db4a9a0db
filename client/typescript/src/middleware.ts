import { isUtf8 } from "node:buffer";
import type { IncomingMessage, ServerResponse } from "node:http";
import type { Http2ServerRequest } from "node:http2";
import { Bill } from "./bills.js";
import { type Costs, itemsOf } from "./costs.js";
import { type Answer, type Call, type Gates, isPlainHost, ownRefusal, UnreachableError } from "./gates.js";
import { OpenCalls } from "./opencalls.js";
import { refuseAt, refuseUnguardedUpgrades } from "./upgrades.js";

declare global {
  namespace Express {
    interface Request {
      /** The answer that let this request through Tollgate's middleware. */
      tollgate?: Allowed;
    }
  }
}

/** The answer that let a request through. */
export interface Allowed extends Answer {
  /** Aborts if the call's key or session stops working before its response has ended. Gates are asked only once this has been read. */
  readonly signal: AbortSignal;
  /** Says what the call really cost, at any time until its response has ended. The response's header or trailer Tollgate-Cost does the same. The last word counts. */
  setCost(costs: Costs): void;
}

/** A request of node:http, with what Express adds if it is there. */
export type ServerRequest = IncomingMessage & { app?: { get(setting: string): unknown }; originalUrl?: string; ip?: string; hostname?: string; next?: (error?: unknown) => void; route?: unknown; upgrade?: boolean; tollgate?: Allowed };

export interface MiddlewareOptions<R> {
  /**
   * A header, such as X-Api-Key, that may hold the key in place of Authorization, so that callers need not change.
   * That gain was not measured. It is off because the name is your API's own, so set it if your API has such a header.
   * See journal/decisions/off-by-default.md and docs/typescript.md, and journal/bugs/x4-second-key.md for a hole that it
   * had.
   */
  keyHeader?: string;
  /**
   * Passes on an Authorization header of another scheme, beside a key in `keyHeader`. Set it if your API signs its calls there.
   * It is off because no gate checks that header, so a revoked key could work in it. See journal/bugs/ev16b-unchecked-key-reaches-the-api.md.
   */
  keepAuthorization?: boolean;
  /** Set this to false if the process's WebSockets are public, or if their listeners guard them. Otherwise they need `guardUpgrades`. */
  webSockets?: boolean;
  /** Adds facts for rules, or changes any other part of the call. */
  describe?: (request: R) => Partial<Call> | Promise<Partial<Call>>;
}

/** These of a gate's headers are for the API, and those after them for the caller. */
const forApi = ["tollgate-tenant", "tollgate-session-id", "tollgate-key-id", "tollgate-scopes"];
const forCaller = /^(tollgate-|ratelimit|retry-after$|www-authenticate$|access-control-)/;
/** A caller's headers that could pass for ours, or make a later handler serve another method or path than the one that was decided. */
const reserved = /^(tollgate-|x-http-method|x-method-override$|x-original-ur[il]$|x-rewrite-url$|script-name$|path-info$|x-forwarded-(method|uri|prefix)$)/;
/** A proxy's word on where a call came from. Any caller can write these too. */
const claimsAddress = /^(x-forwarded-|(forwarded|x-real-ip|x-client-ip|true-client-ip)$)/;
/** How long the rest of a refused upload is read and dropped, as at a gate's proxy. */
const longestDrainMs = 10_000;
/** Some servers read _, . and every other sign as -. */
const fold = (name: string) => name.toLowerCase().replace(/[^a-z0-9]/g, "-");

/**
 * Returns middleware for Express, or for any server that calls `(request, response, next)`. It lets only allowed
 * calls through, and answers the rest as a gate would. If no gate answers, it refuses with 503.
 *
 * It takes the key, the session and the version token from the request's headers, and believes nothing else there.
 * The address and the host are Express's, so they follow its `trust proxy` setting. Later handlers get X-Forwarded-Proto
 * and its like only from a proxy that this setting trusts, or if `describe` gives another address.
 *
 * It decides a call once, from its head. No middleware sees a WebSocket's handshake, so every server of the process
 * refuses those, unless it has been given to `guardUpgrades`.
 *
 * It settles a call that has a ticket when the response closes, by its status and its cost.
 */
export function middleware<R extends ServerRequest = ServerRequest>(gates: Gates, options: MiddlewareOptions<R> = {}) {
  const openCalls = new OpenCalls(gates);
  /** An `upgrade` listener may run the app for a request that this has allowed, as that of express-ws does. */
  const allowedUpgrades = new WeakSet<R>();
  const admit = async (request: R, response: ServerResponse): Promise<boolean> => {
    const { socket, upgrade } = request;
    if (options.webSockets !== false) refuseAt((socket as { server?: unknown }).server); // it may be handed its connections by another process
    if (allowedUpgrades.has(request)) return true;
    request.headersDistinct ??= distinct(request.rawHeaders); // Node leaves it out in HTTP/2
    const headers = { ...sentTokens.get(request), ...request.headersDistinct };
    const sent = readCall(request, headers, options.keyHeader);
    if ("allowed" in sent) return respond(sent, request, response, false, options);
    const call = { ...sent, ...(await options.describe?.(request)) };
    const relayed = isRelayed(request, call);
    const answer = await decide(gates, call);
    if (!respond(answer, request, response, relayed, options)) return false;
    sentTokens.set(request, { "tollgate-session": headers["tollgate-session"], "tollgate-min-version": headers["tollgate-min-version"] });

    const bill = Bill.of(response);
    if (answer.ticket) bill.settleAtEnd(gates, answer.ticket, upgrade === true ? socket : response, socket.destroyed);
    Object.assign(answer, { ticket: undefined, setCost: (costs: Costs) => bill.set(itemsOf(costs)) }); // a handler cannot show the caller the ticket

    const isOver = () => socket.destroyed || (upgrade !== true && response.writableEnded && response.statusCode !== 101);
    const watch = once(() => openCalls.watch(call, answer.version, isOver));
    const outer = request.tollgate;
    request.tollgate = Object.defineProperty(answer as Allowed, "signal", { get: outer ? once(() => AbortSignal.any([outer.signal, watch()])) : watch });
    if (upgrade === true) {
      allowedUpgrades.add(request);
      watch().addEventListener("abort", () => socket.destroy());
    }
    return true;
  };
  if (options.webSockets !== false) refuseUnguardedUpgrades();
  return (request: R, response: ServerResponse, next: (error?: unknown) => void): void => {
    admit(request, response).then(
      (allowed) => allowed && next(),
      (error) => fail(error instanceof Error ? error : new Error(String(error)), request, response, next), // to Express, a falsy error means go on
    );
  };
}

function once<T>(make: () => T): () => T {
  let made: T | undefined;
  return () => (made ??= make());
}

/** The session and the version token of each allowed request. Handlers do not get them, but a later middleware must. */
const sentTokens = new WeakMap<ServerRequest, SentHeaders>();

type SentHeaders = IncomingMessage["headersDistinct"];

function distinct(raw: string[]): SentHeaders {
  const headers: SentHeaders = Object.create(null);
  for (let i = 0; i < raw.length; i += 2) (headers[raw[i]!.toLowerCase()] ??= []).push(raw[i + 1]!);
  return headers;
}

/** Ends a call that could not be decided. Only Express is known to stop at an error: any other `next` may ignore it, and serve the call. */
function fail(error: Error, request: ServerRequest, response: ServerResponse, next: (error: unknown) => void): void {
  if (request.next === next || (request.next && request.route && next.length > 0)) return next(error); // Express's router sets these
  process.emitWarning(error);
  if (response.headersSent) response.destroy();
  else response.writeHead(500, { "content-type": "application/problem+json" }).end(JSON.stringify({ type: "about:blank", title: "Internal Server Error", status: 500 }));
}

async function decide(gates: Gates, call: Call): Promise<Answer> {
  try {
    return await gates.check({ ...call, ip: call.ip?.replace(/%.*/, "") }); // a link-local address's zone names an interface of ours
  } catch (error) {
    if (error instanceof UnreachableError) return ownRefusal(503, "stale", "No gate answered.");
    throw error;
  }
}

/** Reports whether a call came through a proxy that the server trusts. */
function isRelayed(request: ServerRequest, call: Call): boolean {
  const peer = request.socket.remoteAddress;
  const trusts = request.app?.get("trust proxy fn") as ((address: string | undefined, hop: number) => boolean) | undefined;
  return trusts?.(peer, 0) || call.ip !== peer;
}

/** Returns the call as it was sent, or a refusal. */
function readCall(request: ServerRequest, headers: SentHeaders, keyHeader?: string): Call | Answer {
  const all = (name = "") => headers[name.toLowerCase()] ?? [];
  const keys = [...all("authorization").filter((value) => /^(bearer|basic)\b/i.test(value)), ...all(keyHeader)];
  const [sessions, tokens] = [all("tollgate-session"), all("tollgate-min-version")];
  if ([all("authorization"), keys, sessions, tokens].some((values) => values.length > 1)) return ownRefusal(400, "bad_request", "Send one key, and at most one session and one version token.");
  if (tokens[0] && !/^\d{1,20}$/.test(tokens[0])) return ownRefusal(400, "bad_request", "Tollgate-Min-Version is not a version: send back a Tollgate-Version as it came.");
  const hosts = [...all("host"), ...all(":authority").filter((name) => name !== all("host")[0])];
  // Express cuts a host at its first colon, so the gate would not see all that a later handler may read.
  if (hosts.length > 1 || !isPlainHost(hosts[0])) return ownRefusal(400, "bad_request", "Send one Host, with one name or one address.");
  const inHeader = Buffer.from(all(keyHeader)[0] ?? "", "latin1"); // as Node has read it
  if (!isUtf8(inHeader)) return ownRefusal(400, "bad_request", "The key is not printable.");
  const uri = Buffer.from(request.originalUrl ?? request.url ?? "", "latin1"); // Express takes the path of a mount off request.url
  if (!isUtf8(uri)) return ownRefusal(400, "bad_request", "The URI is not UTF-8.");
  // A browser's preflight has no body and asks for no upgrade. The gate must not take a call that does for one.
  const hasFrames = request.httpVersionMajor === 2 && !(request as unknown as Http2ServerRequest).stream.endAfterHeaders;
  const isBare = !hasFrames && !Number(all("content-length")[0] ?? 0) && all("transfer-encoding").length + all("upgrade").length === 0;
  return {
    key: all(keyHeader).length > 0 ? inHeader.toString() : undefined,
    authorization: all("authorization")[0],
    method: request.method ?? "",
    uri: uri.toString(),
    ip: request.ip ?? request.socket.remoteAddress ?? "",
    host: request.hostname ?? request.headers.host ?? hosts[0],
    session: sessions[0],
    minVersion: tokens[0] ? BigInt(tokens[0]) : undefined,
    headers: { origin: all("origin")[0], "access-control-request-method": isBare ? all("access-control-request-method")[0] : undefined, traceparent: all("traceparent")[0] },
  };
}

/** Ends the response unless the call is allowed, and returns whether it is. */
function respond(answer: Answer, request: ServerRequest, response: ServerResponse, relayed: boolean, { keyHeader = "", keepAuthorization }: MiddlewareOptions<never>): boolean {
  const hasCors = response.hasHeader("access-control-allow-origin"); // an earlier handler has said who may read the answer
  for (const [name, value] of Object.entries(answer.headers)) {
    if (value === undefined || !forCaller.test(name) || forApi.includes(name) || (hasCors && name.startsWith("access-control-"))) continue;
    if (name.startsWith("ratelimit")) keepBeside(response, name, value);
    else response.setHeader(name, value);
  }
  if (!answer.allowed) {
    response.writeHead(answer.status, { "content-type": "application/problem+json" }).end(answer.body);
    if (response.shouldKeepAlive === false && !request.complete) closeAfterBody(request);
    return false;
  }
  const isUnchecked = Boolean(request.headers[keyHeader.toLowerCase()]) && !keepAuthorization;
  const hidesKey = !answer.tenant || isUnchecked || isAmbiguous(request.headers.authorization); // the gate found no key in a preflight, where a lenient handler might
  const isLookalike = (name: string) => name.toLowerCase() !== keyHeader.toLowerCase() && fold(name) === fold(keyHeader);
  const isForged = (name: string) => reserved.test(fold(name)) || (!relayed && claimsAddress.test(fold(name)));
  const isHidden = (name: string) => isForged(name) || isLookalike(name) || (hidesKey && name.toLowerCase() === "authorization");
  // Node keeps a request's headers in three forms, and a handler may read any of them.
  for (const headers of [request.headers, request.headersDistinct]) {
    for (const name of Object.keys(headers)) if (isHidden(name)) delete headers[name];
  }
  const kept = request.rawHeaders.filter((_, i, raw) => !isHidden(raw[i - (i % 2)]!)); // names and values alternate
  request.rawHeaders.splice(0, Infinity, ...kept); // in HTTP/2 it cannot be assigned
  for (const name of forApi) {
    const value = answer.headers[name] as string | undefined;
    if (!value) continue;
    request.headers[name] = value;
    request.headersDistinct[name] = [value];
    request.rawHeaders.push(name, value);
  }
  dropTrailers(request);
  return true;
}

/** Node closes a connection after its last answer. With a body unread that sends a reset, which a caller that is still sending gets in place of the answer. */
function closeAfterBody(request: ServerRequest): void {
  const { socket } = request;
  const { destroySoon } = socket;
  if (typeof destroySoon !== "function") return; // a connection may be any Duplex, of which Node ends only the sending half
  socket.destroySoon = () => {
    if (request.complete) return destroySoon.call(socket);
    const timer = setTimeout(() => socket.destroy(), longestDrainMs).unref();
    socket.end().once("close", () => clearTimeout(timer));
    request.once("end", () => destroySoon.call(socket)).resume();
  };
}

/** Adds a header to those of the server's own limits, whether it has set them already or sets them later. */
function keepBeside(response: ServerResponse, name: string, ours: string | string[]): void {
  response.appendHeader(name, ours);
  const { setHeader } = response;
  response.setHeader = (other, value) => {
    const lost = other.toLowerCase() === name ? [ours].flat().filter((line) => !String(value).includes(line)) : [];
    return setHeader.call(response, other, lost.length > 0 ? [...lost, ...[value].flat().map(String)] : value);
  };
}

/** Trailers arrive after the decision, and a handler that merges them with the headers could be told a false tenant. */
function dropTrailers(request: ServerRequest): void {
  for (const [name, empty] of [["trailers", () => ({})], ["trailersDistinct", () => ({})], ["rawTrailers", () => []]] as const) {
    Object.defineProperty(request, name, { configurable: true, get: empty, set() {} });
  }
}

/** Most servers stop at a space in a bearer token, or at the first colon of Basic. So whoever registered the key "STOLEN x" could pass for the owner of "STOLEN". */
function isAmbiguous(authorization = ""): boolean {
  const [, scheme = "", credentials = ""] = /^(\w+) +(.*)$/s.exec(Buffer.from(authorization, "latin1").toString()) ?? [];
  if (scheme.toLowerCase() === "basic") return /:.*:$/s.test(Buffer.from(credentials, "base64").toString());
  return scheme.toLowerCase() === "bearer" && /\s/.test(credentials);
}
