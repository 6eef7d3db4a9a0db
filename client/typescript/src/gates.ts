import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import type { SecureContextOptions } from "node:tls";
import { areValid, costRule, type Costs, itemsOf, spellCost } from "./costs.js";
import { Departures } from "./departures.js";
import { type Result, Settlements } from "./settlements.js";

export interface GatesOptions {
  /** The gates' `http` listeners, such as `http://10.0.0.5:7480`, in order of preference: the nearest first. */
  urls: string[];
  /** For gates with `public_tls`, such as `{ ca }`. */
  tls?: SecureContextOptions;
  /** How long a gate may wait for a version or a session that has not reached it. The default, 500, covers a change made in another region. */
  maxWaitMs?: number;
  /** How long after that a silent gate is given up for the next. The default is 1,000, or 1,250 with no `maxWaitMs`. The two together must be longer than any limit's `waitMs`. */
  timeoutMs?: number;
  /**
   * How long `check` may go on retrying a call that is told `share_empty`, each time after its `retryAfterMs`, so that a burst gets what
   * the limit has left. It is off because each retry holds the call for up to a second. Set it if your callers would rather wait than
   * get a 429, and you cannot give the limit a `waitMs`, which is quicker. See journal/decisions/held-calls.md.
   */
  retryEmptyForMs?: number;
  /**
   * Spreads calls evenly over the gates. No gate is better for a tenant than another. It is off because `urls` is then
   * no order of preference. Turn it on if one process has more calls than one gate can decide, and list only one region's gates.
   */
  affinity?: boolean;
}

/** One API call to decide. Its costs count for limits with `costFromCall`, and are facts, like its amount. */
export interface Call extends Costs {
  /** A key or a JWT, without "Bearer ". An empty one gets `key_unknown`. With neither this nor `authorization`, the call is anonymous. */
  key?: string;
  /** In place of `key`: the caller's Authorization header as it came, with a Bearer or a Basic key. */
  authorization?: string;
  method: string;
  /** The path and the query, as they were received. */
  uri: string;
  ip: string;
  host?: string;
  /** A session's token. */
  session?: string;
  /** The caller's own version token. It counts for this call only, so a forged one harms nobody else. */
  minVersion?: bigint;
  /** Facts for rules, believed only by gates with `trust_facts`. */
  amount?: number | bigint;
  /** A value with a space at either end gets `bad_request`, and so do two names that differ only in case. */
  attrs?: Record<string, string>;
  /** The caller's headers of these names, for a CORS preflight or a trace. */
  headers?: { origin?: string; "access-control-request-method"?: string; traceparent?: string };
}

/** A gate's decision. docs/checks.md lists the reasons. */
export interface Answer {
  allowed: boolean;
  decision: "allow" | "deny" | "limit" | "retry";
  /** The HTTP status for the caller. */
  status: number;
  reason?: string;
  /** The version of the policy that decided. A bad request and a retry have none. */
  version?: bigint;
  /** For an allow, unless it is that of a CORS preflight. */
  tenant?: string;
  sessionId?: string;
  /** For an allow that is to be settled. Keep it from the caller. */
  ticket?: string;
  /** For an allow, from gates with `tell_key`. */
  keyId?: string;
  scopes: string[];
  /** For a 401, a 403 or a 429. `tollgate why` explains it. */
  decisionId?: string;
  retryAfterSeconds?: number;
  /** For `share_empty`: when units should have come. */
  retryAfterMs?: number;
  /** The gate's own headers, and for a refusal its RFC 9457 body. */
  headers: http.IncomingHttpHeaders;
  body: string;
}

/** How an allowed call ended. Where it gives no cost, the estimate stands. */
export interface Outcome extends Costs {
  /** The HTTP status of its answer, if it had one. */
  status?: number;
}

export interface Session {
  id: string;
  token: string;
  version: bigint;
  expiresAt: Date;
}

/** No gate gave an answer. The call must not go through. */
export class UnreachableError extends AggregateError {
  override name = "UnreachableError";
}

/** A gate refused to start or to end a session, or to take a settlement. */
export class RefusedError extends Error {
  override name = "RefusedError";
  constructor(readonly answer: Answer) {
    super(`tollgate: ${answer.reason}: ${answer.body.trim()}`);
  }
}

interface Gate {
  url: URL;
  agent: http.Agent;
  departures: Departures;
  /** Set once the gate has failed a call, until its /readyz passes. Meanwhile it is tried last. */
  unfit: boolean;
  /** When to ask /readyz next, by performance.now(). Infinite while the question is open. */
  probeAt: number;
  /** Set once the client is closed. A destroyed agent would still dial. */
  closed?: boolean;
}

interface Request {
  method: string;
  path: string;
  headers: Record<string, string | undefined>;
  body?: string;
  timeoutMs: number;
}

const probeEveryMs = 250;
/** To verify spends nothing, so a silent gate need not be given up before the next is asked. */
const askNextAfterMs = 100;
/** This outlasts the highest `waitMs` that a limit can have. */
const longestHoldMs = 1250;
/** A gate waits 5 s for a session to be saved. */
const sessionWaitMs = 5000;
/** A gate hangs up on more than 16 KiB of headers, which would look like its own failure. */
const maxHeaderBytes = 15 << 10;
/** How long `close` waits for settlements. */
const flushForMs = 5000;

/**
 * Asks a region's gates for decisions. Share one between all calls.
 *
 * It presents the highest version that it has been told, so the policy that it sees never goes backward,
 * and it turns to the next gate when one is down, silent, stale or overloaded.
 */
export class Gates {
  readonly #gates: Gate[];
  readonly #maxWaitMs: number;
  readonly #timeoutMs: number;
  readonly #retryEmptyForMs: number;
  readonly #spreads: boolean;
  readonly #settlements = new Settlements(() => this.#inOrder().map((gate) => (batch) => this.#settleAt(gate, batch)));
  #turn = 0;
  #version = 0n;

  constructor({ urls, tls, maxWaitMs = 500, timeoutMs = Math.max(1000, longestHoldMs - maxWaitMs), retryEmptyForMs = 0, affinity }: GatesOptions) {
    if (urls.length === 0) throw new TypeError("tollgate: urls lists no gate");
    this.#maxWaitMs = maxWaitMs;
    this.#timeoutMs = timeoutMs;
    this.#retryEmptyForMs = retryEmptyForMs;
    this.#gates = urls.map((address) => {
      if (!/^https?:\/\//.test(address)) throw new TypeError(`tollgate: begin ${address} with http:// or https://`);
      const url = new URL(address);
      const options = { keepAlive: true, timeout: 30_000 }; // a gate closes a connection that idles for two minutes
      const agent = url.protocol === "https:" ? new https.Agent({ ...tls, ...options }) : new http.Agent(options);
      return { url, agent, departures: new Departures(), unfit: false, probeAt: 0 };
    });
    this.#spreads = affinity ?? false;
  }

  /** The highest version that this client has been told: its token. */
  get version(): bigint {
    return this.#version;
  }

  /**
   * Raises the token, to the version of a change just made, say. Give it only versions that you trust:
   * one from the far future would make every later call wait and fail.
   */
  observe(version: bigint): void {
    if (version > this.#version) this.#version = version;
  }

  /**
   * Decides a call. A refusal is an Answer, and an UnreachableError means that there is none.
   * A call whose gate fails is sent to the next, so it may be charged to its limits twice.
   */
  async check(call: Call): Promise<Answer> {
    if (!isWellTyped(call)) return wrongType();
    // Gates refuse these two as well, unless they are old.
    if (call.method === "CONNECT") return ownRefusal(400, "bad_request", "The method CONNECT is never allowed, since its tunnel could carry calls that no gate sees.");
    if (!isPlainHost(call.host)) return ownRefusal(400, "bad_request", "The host is not one name or one address, with or without a port.");
    const costs = itemsOf(call);
    if (!areValid(costs)) return ownRefusal(400, "bad_request", costRule);
    const attrs = Object.entries(call.attrs ?? {});
    if (new Set(attrs.map(([name]) => name.toLowerCase())).size < attrs.length) return ownRefusal(400, "bad_request", "An attribute is given twice. The case of its name does not matter.");
    if (![call.method, call.uri, ...attrs.map(([, value]) => value)].every(arrivesUnchanged)) {
      return ownRefusal(400, "bad_request", "The method, the URI or an attribute's value begins or ends with a space, or is not valid Unicode. A header cannot carry that.");
    }
    const headers: Request["headers"] = {
      ...call.headers,
      authorization: authorizationOf(call),
      "x-forwarded-method": call.method,
      "x-forwarded-uri": asHeader(call.uri ?? ""),
      "x-forwarded-host": call.host,
      "x-forwarded-for": call.ip,
      "tollgate-session": call.session,
      "tollgate-amount": call.amount?.toString(),
      "tollgate-cost": spellCost(costs),
    };
    for (const [name, value] of attrs) {
      headers[`tollgate-attr-${name}`] = asHeader(value);
    }
    for (const deadline = performance.now() + this.#retryEmptyForMs; ; ) {
      const answer = await this.#ask({ method: "GET", path: "/v1/check", headers, timeoutMs: this.#timeoutMs }, call.minVersion);
      const pauseMs = answer.retryAfterMs || 1000;
      const hasTime = performance.now() + pauseMs <= deadline;
      if (answer.reason !== "share_empty" || !hasTime) return answer;
      await sleep(pauseMs);
    }
  }

  /**
   * Says how a call ended, given the `ticket` of its answer. With no ticket it does nothing. The middleware settles by itself.
   * It tries for up to a minute, and is safe to repeat. It throws a RefusedError for a bad ticket or cost, or an UnreachableError.
   */
  async settle(ticket: string | undefined, outcome: Outcome = {}): Promise<void> {
    if (!ticket) return;
    const [costs, { status }] = [itemsOf(outcome), outcome];
    if (!areValid(costs)) throw new RefusedError(ownRefusal(400, "bad_request", costRule));
    // One that a gate could not read would spoil its whole batch.
    if (typeof ticket !== "string" || ticket.length > maxHeaderBytes || !/^([1-5]\d\d)?$/.test(`${status ?? ""}`)) {
      throw new RefusedError(ownRefusal(400, "bad_request", "The ticket is not a gate's, or the status is not from 100 to 599."));
    }
    const result = await this.#settlements.add(JSON.stringify({ ticket, cost: spellCost(costs), status: Number(status ?? 0) }));
    if (!result) throw new UnreachableError([], "tollgate: no gate took the settlement");
    if (result.status !== 204) throw new RefusedError(ownRefusal(result.status, result.reason ?? "", result.detail ?? ""));
  }

  /** @internal Has `close` wait for work that leads to a settlement, and never rejects. */
  awaitAtClose(work: Promise<void>): void {
    void this.#settlements.track(work);
  }

  async #settleAt(gate: Gate, batch: string[]): Promise<Result[]> {
    try {
      const { status, body } = await exchange(gate, { method: "POST", path: "/v1/settle", headers: {}, body: `[${batch}]`, timeoutMs: this.#timeoutMs + this.#maxWaitMs });
      const said = JSON.parse(body);
      return batch.map((_, i) => (status === 200 ? said[i] : said.decision && said)); // a gate may refuse them all at once
    } catch {
      gate.unfit = true;
      return [];
    }
  }

  /** Starts a session, which every region honours. It throws a RefusedError or an UnreachableError. */
  async startSession(key: string, ttlSeconds = 900): Promise<Session> {
    const answer = await this.#changeSession("POST", key, undefined, JSON.stringify({ ttl_seconds: ttlSeconds }));
    const { id, token, version, expires_at } = JSON.parse(answer.body);
    return { id, token, version: BigInt(version), expiresAt: new Date(expires_at) };
  }

  async endSession(key: string, token: string): Promise<void> {
    await this.#changeSession("DELETE", key, token);
  }

  /** @internal Returns a reason for each credential, which is in JSON, or none if no gate can say. */
  async verify(credentials: string[]): Promise<string[]> {
    const request = { method: "POST", path: "/v1/credentials", headers: {}, body: `[${credentials}]`, timeoutMs: this.#timeoutMs };
    const ask = async (gate: Gate): Promise<string[]> => {
      const response = await exchange(gate, request).catch(() => void (gate.unfit = true));
      if (response?.status !== 200) throw new Error(`${gate.url.host} cannot say`);
      return JSON.parse(response.body);
    };
    const tries: Promise<string[]>[] = [];
    for (const gate of this.#inOrder()) {
      tries.push(ask(gate));
      const reasons = await Promise.race([Promise.any(tries).catch(() => undefined), sleep(askNextAfterMs, undefined, { ref: false })]);
      if (reasons) return reasons;
    }
    return Promise.any(tries).catch(() => []);
  }

  /** Whether `close` has been called. */
  get closed(): boolean {
    return this.#gates.length === 0;
  }

  /** Ends the connections, once the settlements are in or 5 s have passed. Other calls in flight fail. Close your server first. */
  async close(): Promise<void> {
    if (!this.#settlements.isIdle) await this.#settlements.flush(flushForMs);
    for (const gate of this.#gates.splice(0)) {
      gate.closed = true;
      gate.agent.destroy();
    }
  }

  async #changeSession(method: string, key: string, token?: string, body?: string): Promise<Answer> {
    if (typeof key !== "string" || !isOptional(token, "string")) throw new RefusedError(wrongType());
    const headers = { authorization: bearer(key), "tollgate-session": token };
    const answer = await this.#ask({ method, path: "/v1/sessions", headers, body, timeoutMs: sessionWaitMs + this.#timeoutMs });
    if (!answer.allowed) throw new RefusedError(answer);
    return answer;
  }

  async #ask(request: Request, callersToken = 0n): Promise<Answer> {
    if (!isSendable(request.headers)) return ownRefusal(400, "bad_request", "The call is too long, or has a character that no header may hold.");
    const token = this.#version;
    const answer = await this.#askInTurn(request, callersToken);
    // It may be our own token that a restore has lost. That is no fault of this caller's, and the answer has replaced it.
    return answer.reason === "version_lost" && token > callersToken ? this.#askInTurn(request, callersToken) : answer;
  }

  /** Returns the gates in the order in which to try them, the unfit ones last. */
  #inOrder(): Gate[] {
    const unfit = this.#gates.filter((gate) => gate.unfit);
    for (const gate of unfit) void this.#probe(gate);
    const first = this.#spreads ? this.#turn++ % this.#gates.length : 0;
    const all = [...this.#gates.slice(first), ...this.#gates.slice(0, first)];
    return [...all.filter((gate) => !gate.unfit), ...unfit];
  }

  /** Tries each gate once at most. */
  async #askInTurn(request: Request, callersToken: bigint): Promise<Answer> {
    const failures: unknown[] = [];
    let last: Answer | undefined;
    for (const gate of this.#inOrder()) {
      const ownToken = this.#version >= callersToken;
      try {
        last = await this.#askWith(gate, request, callersToken, this.#version);
      } catch (error) {
        failures.push(error);
        gate.unfit = true;
        continue;
      }
      this.observe(last.version ?? 0n);
      if (last.decision !== "retry") return last;
      // Any other reason can be one caller's alone, as a forged token or one tenant's quota is, so only that call moves on.
      if (last.reason === "stale" || (last.reason === "version_ahead" && ownToken)) gate.unfit = true;
    }
    if (last) return last;
    throw new UnreachableError(failures, "tollgate: no gate answered");
  }

  /**
   * Holds a call to two tokens, though it can carry only one. The higher one alone will not do:
   * if a restore has lost the caller's version, only a gate that is shown that version can say so.
   */
  async #askWith(gate: Gate, request: Request, callersToken: bigint, clientsToken: bigint): Promise<Answer> {
    const ask = async (headers: Request["headers"], token: bigint) => {
      headers = { ...headers, "tollgate-min-version": `${token}`, "tollgate-max-wait": `${this.#maxWaitMs}` };
      return readAnswer(await exchange(gate, { ...request, headers, timeoutMs: request.timeoutMs + this.#maxWaitMs }));
    };
    if (callersToken > 0n && callersToken < clientsToken) {
      // A gate judges the version before the key, so a call with an empty one tests the token and spends nothing. With none, it could be anonymous.
      const probe = await ask({ authorization: "Bearer", "x-forwarded-method": "GET", "x-forwarded-uri": "/", "x-forwarded-for": request.headers["x-forwarded-for"] }, callersToken);
      if (probe.reason === undefined) throw new Error(`${gate.url.host} allowed a call with no key`);
      if (probe.reason !== "key_unknown") return probe;
    }
    return ask(request.headers, callersToken > clientsToken ? callersToken : clientsToken);
  }

  /** Finds out in the background whether a gate has recovered, so that no call waits for one that hangs. */
  async #probe(gate: Gate): Promise<void> {
    if (performance.now() < gate.probeAt) return;
    gate.probeAt = Infinity;
    const response = await exchange(gate, { method: "GET", path: "/readyz", headers: {}, timeoutMs: this.#timeoutMs }).catch(() => undefined);
    gate.unfit = response?.status !== 200;
    gate.probeAt = performance.now() + probeEveryMs;
  }
}

/** @internal Makes a refusal like a gate's, for a call that no gate decided. It tells nothing of any key, so a page of any origin may read it. */
export function ownRefusal(status: number, reason: string, detail: string): Answer {
  const decision = status === 503 ? "retry" : "deny";
  const forPages = { "access-control-allow-origin": "*", "access-control-expose-headers": "*" };
  const headers = { "content-type": "application/problem+json", "tollgate-decision": decision, "tollgate-reason": reason, ...forPages, ...(status === 503 && { "retry-after": "1" }) };
  return readAnswer({ status, headers, body: JSON.stringify({ type: "about:blank", title: http.STATUS_CODES[status], status, detail, decision, reason }) });
}

/** @internal Reports whether a host, if there is one, can be read in only one way. */
export function isPlainHost(host = ""): boolean {
  return /^([\w.-]*|\[[\da-f.]*:[\da-f.:]*\])(:\d*)?$/i.test(host);
}

/** A part of a call may come from a stranger's JSON, whatever its declared type. Node would take `{ length: 2e8 }` for an array, and copy it. */
function isWellTyped({ key, authorization, method, uri, ip, host, session, amount, cost, meters, attrs }: Call): boolean {
  const textsFit = [key, authorization, method, uri, ip, host, session].every((text) => isOptional(text, "string"));
  const numbersFit = [amount, cost].every((number) => isOptional(number, "number", "bigint", "string")); // a gate judges the digits
  const attrsFit = isOptional(attrs, "object") && !Array.isArray(attrs) && Object.values(attrs ?? {}).every((value) => typeof value === "string");
  return textsFit && numbersFit && attrsFit && isOptional(meters, "object") && !Array.isArray(meters);
}

function isOptional(value: unknown, ...types: string[]): boolean {
  return value === undefined || value === null || types.includes(typeof value);
}

function wrongType(): Answer {
  return ownRefusal(400, "bad_request", "A part of the call has the wrong type. An amount or a cost is a number, and a key, a session or an attribute is a string.");
}

/** A gate reads UTF-8, and Node writes a header as Latin-1. */
function asHeader(text: string): string {
  return Buffer.from(text).toString("latin1");
}

/** @internal Returns a call's credential as Node writes it in a header. */
export function authorizationOf(call: Call): string | undefined {
  return call.key ? bearer(call.key) : (call.authorization ?? call.key ?? undefined);
}

function bearer(key: string): string {
  return `Bearer ${asHeader(key)}`;
}

/** HTTP drops spaces and tabs at either end of a value, and UTF-8 has no form for half of a surrogate pair. */
function arrivesUnchanged(value: string): boolean {
  return !/^[ \t]|[ \t]$|\p{Surrogate}/u.test(value);
}

function isSendable(headers: Request["headers"]): boolean {
  let bytes = 0;
  try {
    for (const [name, value = ""] of Object.entries(headers)) {
      http.validateHeaderName(name);
      http.validateHeaderValue(name, value);
      bytes += name.length + value.length + ": \r\n".length;
    }
  } catch {
    return false;
  }
  return bytes <= maxHeaderBytes;
}

interface Response {
  status: number;
  headers: http.IncomingHttpHeaders;
  body: string;
}

async function exchange(gate: Gate, request: Request, mayRepeat = true): Promise<Response> {
  const leave = await gate.departures.enter();
  const { method, path } = request;
  const headers = Object.fromEntries(Object.entries(request.headers).filter(([, value]) => value !== undefined));
  let timer: NodeJS.Timeout;
  return new Promise<Response>((resolve, reject) => {
    if (gate.closed) throw new Error("the client is closed");
    // Each limit that a call is charged to adds some 100 bytes to the answer's headers.
    const sent = (gate.url.protocol === "https:" ? https : http).request(gate.url, { method, path, headers, agent: gate.agent, maxHeaderSize: 64 << 10 });
    // A stall of this process is not the gate's silence. So the wait is in three steps, of which a stall can swallow only one,
    // and Node reads its sockets before the last.
    const steps = [request.timeoutMs / 2, request.timeoutMs / 2, 1];
    const wait = () => {
      if (steps.length > 0) {
        timer = setTimeout(wait, steps.shift());
        return;
      }
      const silence = new Error(`${gate.url.host} gave no answer in ${request.timeoutMs} ms`);
      if (!sent.writableFinished) gate.departures.fail(silence);
      sent.destroy(silence);
    };
    wait();
    sent.on("finish", leave).on("close", leave);
    sent.on("response", (got) => text(got).then((body) => resolve({ status: got.statusCode ?? 0, headers: got.headers, body }), reject));
    sent.on("error", (error: NodeJS.ErrnoException) => {
      const wasIdle = sent.reusedSocket && error.code === "ECONNRESET"; // the gate had just closed it
      if (wasIdle && mayRepeat) resolve(exchange(gate, request, false));
      else reject(error);
    });
    sent.end(request.body && Buffer.from(request.body)); // with a string, Node would write the headers as UTF-8 too
  }).finally(() => {
    clearTimeout(timer);
    leave();
  });
}

function readAnswer({ status, headers: all, body }: Response): Answer {
  const { "tollgate-ticket": ticket, ...headers } = all; // so that these can be passed on
  const header = (name: string) => headers[name] as string | undefined;
  const decision = header("tollgate-decision");
  // Any server can answer 200, and only a gate's may let a call through.
  if (decision !== "allow" && decision !== "deny" && decision !== "limit" && decision !== "retry") throw new Error(`the answer, ${status}, is not a gate's`);
  const version = header("tollgate-version");
  const inUtf8 = (name: string) => header(name) && Buffer.from(header(name)!, "latin1").toString(); // Node reads a header as Latin-1, and a gate writes UTF-8
  const retryAfter = header("retry-after");
  const retryAfterMs = header("tollgate-retry-after-ms");
  return {
    allowed: decision === "allow",
    decision,
    status,
    reason: header("tollgate-reason"),
    version: version === undefined ? undefined : BigInt(version),
    tenant: inUtf8("tollgate-tenant"),
    sessionId: header("tollgate-session-id"),
    ticket: ticket as string | undefined,
    keyId: inUtf8("tollgate-key-id"),
    scopes: header("tollgate-scopes")?.split(" ").map(decodeURIComponent) ?? [],
    decisionId: header("tollgate-decision-id"),
    retryAfterSeconds: retryAfter === undefined ? undefined : Number(retryAfter),
    retryAfterMs: retryAfterMs === undefined ? undefined : Number(retryAfterMs),
    headers,
    body,
  };
}
