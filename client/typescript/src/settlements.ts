// Takes settlements to the gates in batches, and retries them.
import { setTimeout as sleep } from "node:timers/promises";
import { inBatches } from "./batches.js";

/** How long a settlement is retried. It outlasts the replacement of a bank, and a gate's restart. */
const settleForMs = 60_000;
/** The pause between two rounds of the gates doubles, from the first of these to the second. */
const [firstPauseMs, longestPauseMs] = [20, 1000];
/** So many may wait for a gate. */
const maxPending = 100_000;

/** @internal What a gate says of one settlement. */
export interface Result {
  status: number;
  reason?: string;
  detail?: string;
}

/** @internal Sends settlements, each in JSON, to one gate. It returns a result for each, or none if the gate gave no answer. */
export type Sender = (settlements: string[]) => Promise<Result[]>;

interface Pending {
  json: string;
  /** It is given nothing if no gate took or refused the settlement. */
  resolve(result?: Result): void;
}

/** @internal */
export class Settlements {
  readonly #unsent: Pending[] = [];
  readonly #awaited = new Set<Promise<unknown>>();

  /** `senders` lists the gates in the order in which to try them. It lists none once the client is closed. */
  constructor(private readonly senders: () => Sender[]) {}

  get isIdle(): boolean {
    return this.#awaited.size === 0;
  }

  /** Those that are added in one turn of the event loop go together. */
  async add(json: string): Promise<Result | undefined> {
    if (this.#awaited.size >= maxPending) return undefined;
    if (this.#unsent.length === 0) setImmediate(() => this.#sendAll());
    return this.track(new Promise<Result | undefined>((resolve) => this.#unsent.push({ json, resolve })));
  }

  /** Has `flush` wait for something that never rejects. */
  track<T>(work: Promise<T>): Promise<T> {
    this.#awaited.add(work);
    return work.finally(() => this.#awaited.delete(work));
  }

  async flush(withinMs: number): Promise<void> {
    for (const deadline = performance.now() + withinMs; !this.isIdle && performance.now() < deadline; ) await sleep(1);
  }

  #sendAll(): void {
    for (const batch of inBatches(this.#unsent.splice(0), ({ json }) => json)) void this.#deliver(batch);
  }

  async #deliver(batch: Pending[]): Promise<void> {
    const deadline = performance.now() + settleForMs;
    for (let pauseMs = firstPauseMs; ; pauseMs = Math.min(2 * pauseMs, longestPauseMs)) {
      const senders = this.senders();
      batch = await offer(batch, senders);
      if (batch.length === 0 || senders.length === 0 || performance.now() > deadline) break;
      await sleep(pauseMs * (0.5 + Math.random()));
    }
    for (const { resolve } of batch) resolve();
  }
}

/** Tries each gate once at most, and returns what is to be retried. One of another region than the ticket's says 503. */
async function offer(batch: Pending[], senders: Sender[]): Promise<Pending[]> {
  for (const send of senders) {
    if (batch.length === 0) break;
    const results = await send(batch.map(({ json }) => json));
    batch = batch.filter((pending, i) => {
      const result = results[i];
      if (!result || result.status === 503) return true;
      pending.resolve(result);
      return false;
    });
  }
  return batch;
}
