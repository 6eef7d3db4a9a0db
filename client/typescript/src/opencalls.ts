// Asks gates again and again whether the credentials of open calls still work.
import { setTimeout as sleep } from "node:timers/promises";
import { inBatches } from "./batches.js";
import { authorizationOf, type Call, type Gates } from "./gates.js";

const verifyEveryMs = 500;
/** How long a call goes on while no gate vouches for it, so that a gate's restart ends no stream. */
const longestDoubtMs = 5000;
/** So many calls are verified in one step, which then keeps the server's other work waiting for a few milliseconds. */
const callsInRound = 250;
const undecided = new Set([undefined, "version_ahead", "session_ahead", "overloaded"]);

interface OpenCall {
  /** What gates are asked, in JSON. */
  credential: string;
  isOver(): boolean;
  controller: AbortController;
  /** When a gate last said that the credential works, by performance.now(). */
  vouchedAt: number;
  /** Gates have yet to answer its last verification. */
  asking?: boolean;
}

export class OpenCalls {
  readonly #rounds: Round[] = [];

  constructor(private readonly gates: Gates) {}

  /** Returns a signal that aborts if the credential of a call, which was allowed at a version, stops working before the call is over. */
  watch(call: Call, version: bigint | undefined, isOver: () => boolean): AbortSignal {
    const [controller, authorization] = [new AbortController(), authorizationOf(call)];
    if (authorization === undefined) return controller.signal; // there is nothing to revoke
    let round = this.#rounds.find((round) => round.hasRoom);
    if (!round) this.#rounds.push((round = new Round(this.gates, headStartOf(this.#rounds.length))));
    const credential = JSON.stringify({ authorization: Buffer.from(authorization, "latin1").toString(), session: call.session, min_version: `${version ?? 0}` });
    round.add({ credential, isOver, controller, vouchedAt: performance.now() });
    return controller.signal;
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
    if (!this.#running) void this.#run();
  }

  async #run(): Promise<void> {
    this.#running = true;
    for (let at = performance.now() + verifyEveryMs - this.headStartMs; this.#calls.size > 0; at = nextTurn(at)) {
      await sleep(Math.max(1, at - performance.now()), undefined, { ref: false });
      for (const open of this.#calls) if (open.isOver() || open.controller.signal.aborted) this.#calls.delete(open);
      void this.#verify([...this.#calls].filter((open) => !open.asking));
    }
    this.#running = false;
  }

  async #verify(calls: OpenCall[]): Promise<void> {
    for (const open of calls) open.asking = true;
    const reasons = new Map<string, string | undefined>();
    const ask = async (batch: string[]) => {
      const said = await this.gates.verify(batch);
      batch.forEach((credential, i) => reasons.set(credential, said[i]));
    };
    await Promise.all(inBatches(new Set(calls.map((open) => open.credential)), String).map(ask));
    for (const open of calls) heed(open, reasons.get(open.credential));
  }
}

/** Acts on what a gate said of a call's credential, if any did. */
function heed(open: OpenCall, reason: string | undefined): void {
  open.asking = false;
  if (reason === "allowed") open.vouchedAt = performance.now();
  else if (!undecided.has(reason)) open.controller.abort(new Error(`The call's credentials no longer work: ${reason}.`));
  else if (performance.now() - open.vouchedAt > longestDoubtMs) open.controller.abort(new Error("No gate vouches for the call's credentials."));
}

/** Keeps a round's place in the period, or each stall of the process would bring more rounds together. */
function nextTurn(last: number): number {
  const missed = Math.max(0, Math.round((performance.now() - last) / verifyEveryMs));
  return last + (missed + 1) * verifyEveryMs;
}
