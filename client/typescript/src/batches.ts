/** A gate takes a body of 16 KiB. */
const maxBodyBytes = (16 << 10) - "[]".length;

/** @internal Splits entries into batches, each of which makes a JSON list that a gate takes. */
export function inBatches<T>(entries: Iterable<T>, jsonOf: (entry: T) => string): T[][] {
  const batches: T[][] = [];
  let room = 0;
  for (const entry of entries) {
    const bytes = Buffer.byteLength(jsonOf(entry)) + ",".length;
    if (bytes > room) {
      batches.push([]);
      room = maxBodyBytes;
    }
    batches.at(-1)!.push(entry);
    room -= bytes;
  }
  return batches;
}
