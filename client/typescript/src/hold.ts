/** Holds back a stream's bytes, by putting off the calls of the methods that carry them. Others could undo `pause` and `cork`. */
export class Hold {
  /** Undefined while bytes pass. */
  #putOff?: (() => void)[];

  constructor(stream: object, ...names: string[]) {
    const methods = stream as Record<string, (...args: unknown[]) => unknown>;
    for (const name of names) {
      const original = methods[name];
      if (!original) continue; // a stream need not have `_writev`
      methods[name] = (...args) => {
        if (!this.#putOff) return original.apply(stream, args);
        this.#putOff.push(() => original.apply(stream, args));
        return false; // from `push`, this stops the reading
      };
    }
  }

  get hasBytes(): boolean {
    return Boolean(this.#putOff?.length);
  }

  begin(): void {
    this.#putOff ??= [];
  }

  release(): void {
    const steps = this.#putOff ?? [];
    this.#putOff = undefined;
    for (const step of steps) step();
  }
}
