/** A list that keeps none of its members alive. */
export class WeakList<T extends object> {
  readonly #refs = new Set<WeakRef<T>>();
  readonly #collected = new FinalizationRegistry<WeakRef<T>>((ref) => this.#refs.delete(ref));

  add(member: T): void {
    const ref = new WeakRef(member);
    this.#refs.add(ref);
    this.#collected.register(member, ref);
  }

  /** Returns the members, the oldest first. */
  all(): T[] {
    return [...this.#refs].flatMap((ref) => ref.deref() ?? []);
  }
}
