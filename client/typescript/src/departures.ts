/** So many TLS handshakes take Node about a tenth of a second. */
const atOnce = 32;

/**
 * @internal Bounds the calls to one gate that have begun and are not yet written. In a burst each would otherwise make its
 * own handshake, and our own work on those would outlast their timeouts. A call that awaits its answer takes no place.
 */
export class Departures {
  #leaving = 0;
  readonly #waiting: { resolve(): void; reject(error: Error): void }[] = [];

  /** Waits for a place, and returns the function that gives it back. That may be called more than once. */
  async enter(): Promise<() => void> {
    if (this.#leaving < atOnce) this.#leaving++;
    else await new Promise<void>((resolve, reject) => this.#waiting.push({ resolve, reject }));
    let left = false;
    return () => {
      if (left) return;
      left = true;
      const next = this.#waiting.shift();
      if (next) setImmediate(next.resolve); // by when answers that have come have freed their connections
      else this.#leaving--;
    };
  }

  /** Fails the calls that wait, so that they do not each wait out a silent gate in turn. */
  fail(error: Error): void {
    for (const { reject } of this.#waiting.splice(0)) reject(error);
  }
}
