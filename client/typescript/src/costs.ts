// What a call costs, as the header Tollgate-Cost spells it.

/** What a call spends. Each number is a whole one up to 2³¹−1. A check's is at least 1, and a settlement's may be 0. */
export interface Costs {
  /** For limits with no meter, and for usage's `units`. */
  cost?: number | bigint;
  /** For limits that name a meter, such as `{ tokens: 1200, cents: 50000 }`. A call may have 8. */
  meters?: Record<string, number | bigint>;
}

/** @internal */
export const costRule = "A cost is a whole number up to 2147483647. A call may have 8 meters, each named by up to 64 letters, digits, dots, hyphens and underscores.";

/** @internal A meter's name, or "" for the bare number, and its units. */
export type Item = readonly [meter: string, units: unknown];

/** @internal */
export function itemsOf({ cost, meters }: Costs): Item[] {
  const named = Object.entries(meters ?? {}).map(([meter, units]): Item => [meter || "=", units]); // no meter may pass for the bare number
  return cost === undefined || cost === null ? named : [["", cost], ...named];
}

/** @internal Reads a header. What is malformed gives items that are not valid. */
export function parseCost(text: string): Item[] {
  return text.split(",").map((item) => {
    const [, meter = "", units] = /^[ \t]*(?:([^=]+)=)?(.*?)[ \t]*$/s.exec(item)!;
    return [meter, units];
  });
}

/** @internal Any part may come from a stranger's JSON, and must not be able to write another item. */
export function areValid(items: Item[]): boolean {
  const isUnits = (units: unknown) => ["number", "bigint", "string"].includes(typeof units) && /^\d+$/.test(`${units}`) && Number(units) < 2 ** 31;
  const meters = items.map(([meter]) => meter);
  return items.every(([meter, units]) => /^[\w.-]{0,64}$/.test(meter) && isUnits(units)) && new Set(meters).size === items.length && meters.filter(Boolean).length <= 8;
}

/** @internal Writes valid items as a header, if there are any. */
export function spellCost(items: Item[]): string | undefined {
  return items.map(([meter, units]) => (meter ? `${meter}=${units}` : `${units}`)).join(", ") || undefined;
}
