// Ends allowed calls that are still open when their credentials stop working.
import type { IncomingMessage, ServerResponse } from "node:http";
import type { Http2Stream } from "node:http2";
import type { Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { contain } from "./contain.js";
import { authorizationOf, type Call, type Gates } from "./gates.js";
import { Hold } from "./hold.js";

const verifyEveryMs = 500;
/** How long a call's bytes are held back while no gate vouches for it, so that a gate's restart ends no stream. */
const longestDoubtMs = 5000;
/** A gate takes a body of 16 KiB. */
const maxBodyBytes = (16 << 10) - "[]".length;
/** So many calls are verified in one step, which then keeps the server's other work waiting for a few milliseconds. */
const callsInRound = 250;
const undecided = new Set([undefined, "version_ahead", "session_ahead", "overloaded"]);

/** A server with no `upgrade` listener gets a WebSocket's handshake as a plain call. That is an offer, which a handler may accept or answer. */
type Kind = "plain" | "offer" | "upgrade";

interface OpenCall {
  request: IncomingMessage;
  response: ServerResponse;
  socket: Socket;
  /** The socket, or the call's own stream in HTTP/2. Like `kind` it is read at the start, since handlers may reuse the request's names. */
  output: object;
  kind: Kind;
  call: Call;
  /** That allowed it. */
  version: bigint;
  /** When a gate last said that the credential works, by performance.now(). */
  vouchedAt: number;
  /** Set once its answer had begun by the last verification. */
  lasting?: boolean;
  /** Its session has expired, and is no longer presented. Gates soon forget it, and could then not tell it from one that was ended. */
  lapsed?: boolean;
  /** What gates are asked, once it has been needed. */
  credential?: string;
  /** Gates have yet to answer its last verification. */
  asking?: boolean;
  body?: Hold;
  frames?: Hold;
  outward?: Hold;
}

export class OpenCalls {
  readonly #rounds: Round[] = [];

  constructor(private readonly gates: Gates) {}

  add(request: IncomingMessage, response: ServerResponse, call: Call, version = 0n): void {
    if (authorizationOf(call) === undefined) return; // there is nothing to revoke
    let round = this.#rounds.find((round) => round.hasRoom);
    if (!round) this.#rounds.push((round = new Round(this.gates, headStartOf(this.#rounds.length))));
    const { socket, stream, upgrade } = request as IncomingMessage & { stream: object; upgrade?: unknown };
    const output = request.httpVersionMajor === 2 ? stream : socket;
    const kind = upgrade === true ? "upgrade" : /websocket/i.test(request.headers.upgrade ?? "") ? "offer" : "plain";
    round.add({ request, response, socket, output, kind, call, version, vouchedAt: performance.now() });
  }
}

/** Multiples of the golden ratio spread any number of rounds evenly over the period. */
function headStartOf(round: number): number {
  return ((round * 0.618) % 1) * verifyEveryMs;
}

/** Some calls that are verified together. */
class Round {
  readonly #calls = new Set<OpenCall>();
  #running = false;

  constructor(private readonly gates: Gates, private readonly headStartMs: number) {}

  get hasRoom(): boolean {
    return this.#calls.size < callsInRound;
  }

  add(open: OpenCall): void {
    this.#calls.add(open);
    open.response.once("close", () => this.#forgetIfOver(open));
    if (!this.#running) void this.#run();
  }

  #forgetIfOver(open: OpenCall): void {
    contain(open.socket, () => {
      if (!isOver(open)) return;
      this.#calls.delete(open);
      release(open); // its connection may carry another call
    });
  }

  async #run(): Promise<void> {
    this.#running = true;
    for (let at = performance.now() + verifyEveryMs - this.headStartMs; this.#calls.size > 0; at = nextTurn(at)) {
      const due = [...this.#calls];
      await sleep(Math.max(1, at - performance.now()), undefined, { ref: false });
      for (const open of due) this.#forgetIfOver(open);
      const left = due.filter((open) => this.#calls.has(open));
      for (const open of left) if (open.asking) contain(open.socket, () => hold(open));
      void this.#verify(left.filter((open) => !open.asking));
    }
    this.#running = false;
  }

  async #verify(calls: OpenCall[]): Promise<void> {
    for (const open of calls) open.asking = true;
    const credentials = calls.map((open) => (open.credential ??= contain(open.socket, () => credentialOf(open)) ?? "{}"));
    const reasons = new Map<string, string | undefined>();
    const ask = async (batch: string[]) => {
      const said = await this.gates.verify(batch);
      batch.forEach((credential, i) => reasons.set(credential, said?.[i]));
    };
    await Promise.all(inBatches(new Set(credentials)).map(ask));
    calls.forEach((open, i) => contain(open.socket, () => heed(open, reasons.get(credentials[i]!))));
  }
}

/** Acts on what a gate said of a call's credential, if any did. */
function heed(open: OpenCall, said: string | undefined): void {
  const reason = said === "allowed" && open.lapsed ? "key_expired" : said;
  if (mustEnd(open, reason)) cut(open);
  else if (undecided.has(reason)) hold(open);
  else release(open);
  open.asking = false;
  if (reason === "key_expired" && open.call.session && !open.lapsed) [open.lapsed, open.credential] = [true, undefined];
  open.lasting = open.response.headersSent;
}

/** Ends a call so that its answer does not look whole. One that is not in chunks may end with its connection, as in HTTP/1.0, so that is reset. */
function cut(open: OpenCall): void {
  const { request, response, socket } = open;
  if (request.httpVersionMajor === 2) return cutStream(request, open.output as Http2Stream);
  if (!isUpgrade(open) && response.headersSent && response.chunkedEncoding === false) reset(socket);
  socket.destroy();
}

/** Without an error, Node would tell the caller NO_ERROR, and give the handler an `end` after half of a body. */
function cutStream(request: IncomingMessage, stream: Http2Stream): void {
  const error = new Error("No gate vouches for the call's credentials.");
  if (!stream.endAfterHeaders && !request.readableEnded) request.on("error", () => {}).destroy(error); // as in HTTP/1, a handler need not listen
  stream.destroy(error);
}

function reset(socket: Socket & { _parent?: Socket | null }): void {
  if (socket.writableEnded) return; // Node would fail to reset it, and then never close it
  try {
    (socket._parent ?? socket).resetAndDestroy(); // the parent is the connection under TLS
  } catch {
    // Only TCP has a reset.
  }
}

/** Keeps a round's place in the period, or each stall of the process would bring more rounds together. */
function nextTurn(last: number): number {
  const missed = Math.max(0, Math.round((performance.now() - last) / verifyEveryMs));
  return last + (missed + 1) * verifyEveryMs;
}

function isOver(open: OpenCall): boolean {
  return open.socket.destroyed || (!isReceiving(open) && open.response.writableFinished);
}

/** A handler may accept an offer by writing to the socket, of which the response knows nothing. */
function isUpgrade({ kind, response }: OpenCall): boolean {
  return kind === "upgrade" || (kind === "offer" && (!response.headersSent || response.statusCode === 101));
}

function isReceiving(open: OpenCall): boolean {
  return isUpgrade(open) || isReceivingBody(open);
}

function isReceivingBody({ request, output, body }: OpenCall): boolean {
  // In HTTP/2 a request is complete only once a handler has read it.
  const hasCome = request.complete || (request.httpVersionMajor === 2 && (output as Http2Stream).state.remoteClose === 1);
  return Boolean(!hasCome || body?.hasBytes);
}

/** Holds back all that a revocation would cut. */
function hold(open: OpenCall): void {
  if (isOver(open)) return;
  const { request, socket, output } = open;
  if (isReceivingBody(open)) (open.body ??= new Hold(request, "push")).begin();
  if (isUpgrade(open)) (open.frames ??= new Hold(socket, "push")).begin();
  if (isUpgrade(open) || open.lasting) (open.outward ??= new Hold(output, "_write", "_writev")).begin();
}

function release({ socket, body, frames, outward }: OpenCall): void {
  if (socket.destroyed) return;
  outward?.release();
  body?.release();
  frames?.release();
}

/** An answer that is awaited or has just begun is never cut. The handler may itself have revoked the key, and its caller must hear how that went. */
function mustEnd(open: OpenCall, reason: string | undefined): boolean {
  if (!undecided.has(reason)) open.vouchedAt = performance.now();
  const isInBriefDoubt = undecided.has(reason) && performance.now() - open.vouchedAt < longestDoubtMs;
  if (reason === "allowed" || isInBriefDoubt || isOver(open)) return false;
  if (isReceiving(open)) return true;
  const outlastsExpiry = reason === "key_expired" && hasLength(open.response); // or a download that takes longer than a JWT lives could never end
  return open.lasting === true && !outlastsExpiry;
}

/** A length that Node adds by itself is only in the head that it has sent. */
function hasLength(response: ServerResponse & { _header?: string | null }): boolean {
  return response.hasHeader("content-length") || /^content-length:/im.test(response._header ?? "");
}

function credentialOf({ call, version, lapsed }: OpenCall): string {
  return JSON.stringify({ authorization: Buffer.from(authorizationOf(call)!, "latin1").toString(), session: lapsed ? undefined : call.session, min_version: `${version}` });
}

function inBatches(credentials: Iterable<string>): string[][] {
  const batches: string[][] = [];
  let room = 0;
  for (const credential of credentials) {
    const bytes = Buffer.byteLength(credential) + ",".length;
    if (bytes > room) {
      batches.push([]);
      room = maxBodyBytes;
    }
    batches.at(-1)!.push(credential);
    room -= bytes;
  }
  return batches;
}
