/** What a gate answers to `GET /v1/owners`. */
export interface OwnersResponse {
  edition: string;
  self: number;
  owners: { number: number; gate: string }[];
  shards: number[];
}

const askEveryMs = 2000;
/** A shard is too busy for one gate if it gets over one in `busyOneIn` of a gate's even part, and `leastBusy` calls between two asks. */
const busyOneIn = 4;
const leastBusy = 2000;

/** Knows which gate owns each shard of tenants, in a region that is large enough to have owners. */
export class Owners<Gate> {
  readonly #gates: readonly Gate[];
  readonly #ask: (gate: Gate) => Promise<OwnersResponse>;
  readonly #said = new Map<Gate, OwnersResponse | undefined>();
  readonly #calls = new Map<number, number>();
  #byShard: (Gate | undefined)[] = [];
  #turn = 0;
  #spread = 0;
  /** When to ask next, by performance.now(). Infinite while a question is open. */
  #askAt = 0;

  constructor(gates: readonly Gate[], ask: (gate: Gate) => Promise<OwnersResponse>) {
    this.#gates = gates;
    this.#ask = ask;
  }

  /** Returns the gate to try first for an Authorization header. It never waits: a call with no known owner goes to each gate in turn. */
  choose(authorization = ""): Gate | undefined {
    if (performance.now() >= this.#askAt) {
      this.#askAt = Infinity;
      const later = () => void (this.#askAt = performance.now() + askEveryMs);
      this.#refresh().then(later, later); // an answer that makes no sense leaves the routes as they were
    }
    const shard = parseInt(/^Bearer tg_([0-3][\da-f]{2})[\da-f]{5}_/.exec(authorization)?.[1] ?? "", 16);
    this.#calls.set(shard, (this.#calls.get(shard) ?? 0) + 1);
    return this.#byShard[shard] ?? this.#gates[this.#spread++ % this.#gates.length];
  }

  /** Asks the next gate in turn. Only a gate itself can say which owner is at its address, so when the edition changes it asks them all. */
  async #refresh(): Promise<void> {
    const next = this.#gates[this.#turn++ % this.#gates.length];
    const latest = next && (await this.#hear(next));
    if (!latest) return;
    await Promise.all(this.#gates.filter((gate) => (this.#said.get(gate)?.edition ?? "") !== latest.edition).map((gate) => this.#hear(gate)));
    const byNumber = new Map<number, Gate>();
    for (const [gate, said] of this.#said) {
      // A gate may have had another edition a moment sooner or later. One of another region has another name.
      if (said?.self && nameOf(said, said.self) === nameOf(latest, said.self)) byNumber.set(said.self, gate);
    }
    const all = [...this.#calls.values()].reduce((sum, calls) => sum + calls, 0);
    const busy = Math.max(all / (busyOneIn * this.#gates.length), leastBusy);
    this.#byShard = latest.shards.map((number, shard) => ((this.#calls.get(shard) ?? 0) < busy ? byNumber.get(number) : undefined));
    this.#calls.clear();
  }

  async #hear(gate: Gate): Promise<OwnersResponse | undefined> {
    const said = await this.#ask(gate).catch(() => undefined);
    this.#said.set(gate, said);
    return said;
  }
}

function nameOf({ owners }: OwnersResponse, number: number): string | undefined {
  return owners.find((owner) => owner.number === number)?.gate;
}
