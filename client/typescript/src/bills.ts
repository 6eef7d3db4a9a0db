// Follows the response to an allowed call, and settles the call's ticket when that is over.
import type { EventEmitter } from "node:events";
import type { ServerResponse } from "node:http";
import { areValid, costRule, type Item, parseCost } from "./costs.js";
import type { Gates, Outcome } from "./gates.js";

/** Node does not say when a handler is done. If the caller leaves first, the handler has this long to end the response or give its cost. */
const graceMs = 1000;

const isCost = (name: unknown) => String(name).toLowerCase() === "tollgate-cost";
const isPrivate = (name: unknown) => isCost(name) || String(name).toLowerCase() === "tollgate-ticket";

/** @internal Gathers what a handler says that a call cost, and keeps that from the caller. All middlewares on a call's way share one. */
export class Bill {
  static readonly #all = new WeakMap<ServerResponse, Bill>();
  #units = new Map<string, unknown>();

  static of(response: ServerResponse): Bill {
    if (!this.#all.has(response)) this.#all.set(response, new Bill(response));
    return this.#all.get(response)!;
  }

  private constructor(private readonly response: ServerResponse) {
    for (const method of ["setHeader", "appendHeader", "setTrailer"]) {
      wrap(response, method, (original, [name, value]) => (this.#takes(name, value) ? response : original(name, value)));
    }
    for (const method of ["writeHead", "addTrailers"]) {
      wrap(response, method, (original, args) => original(...args.map((arg) => this.#without(arg))));
    }
  }

  /** Notes some items, in place of any of the same meters. If they are not valid, it warns and leaves them all out. */
  set(items: Item[]): void {
    const units = new Map([...this.#units, ...items]);
    if (areValid(items) && areValid([...units])) this.#units = units;
    else warn(`A handler gave a cost that was left out. ${costRule}`);
  }

  /** Settles a ticket once `ends`, which is the response or an upgrade's socket, has closed. */
  settleAtEnd(gates: Gates, ticket: string, ends: EventEmitter, isClosed: boolean): void {
    const { response } = this;
    const settle = async () => {
      // A status that comes after the caller has gone is left out. The caller could otherwise make any call fail, and so be free.
      const status = response.headersSent && !isClosed ? response.statusCode : undefined;
      if (ends === response && !response.writableEnded) await handlersEnd(response);
      await gates.settle(ticket, this.#outcome(status)).catch((error: Error) => warn(`A call was not settled, so its estimate stands: ${error.message}`));
    };
    if (isClosed) gates.awaitAtClose(settle());
    else ends.once("close", () => gates.awaitAtClose(settle()));
  }

  #outcome(status?: number): Outcome {
    const { "": cost, ...meters } = Object.fromEntries([...this.#units].map(([meter, units]) => [meter, Number(units)]));
    return { status, cost, meters };
  }

  /** Reports whether a header or a trailer is kept from the caller. */
  #takes(name: unknown, value: unknown): boolean {
    if (isCost(name)) this.set(parseCost(String(value)));
    return isPrivate(name);
  }

  /** Takes from headers in any form that Node has: an object, a list of pairs, or names and values in turn. */
  #without(headers: unknown): unknown {
    if (typeof headers !== "object" || headers === null) return headers;
    if (!Array.isArray(headers)) return Object.fromEntries(Object.entries(headers).filter(([name, value]) => !this.#takes(name, value)));
    if (Array.isArray(headers[0])) return headers.filter(([name, value]) => !this.#takes(name, value));
    return headers.filter((name, i) => (i % 2 === 0 ? !this.#takes(name, headers[i + 1]) : !isPrivate(headers[i - 1])));
  }
}

function handlersEnd(response: ServerResponse): Promise<void> {
  return new Promise((resolve) => {
    const timer = setTimeout(resolve, graceMs);
    wrap(response, "end", (original, args) => {
      clearTimeout(timer);
      resolve();
      return original(...args);
    });
  });
}

type Method = (...args: unknown[]) => unknown;

function wrap(response: ServerResponse, name: string, wrapper: (original: Method, args: unknown[]) => unknown): void {
  const methods = response as unknown as Record<string, Method | undefined>;
  const original = methods[name]?.bind(response);
  if (original) methods[name] = (...args) => wrapper(original, args);
}

let nextWarningAt = 0;

function warn(message: string): void {
  if (performance.now() < nextWarningAt) return;
  nextWarningAt = performance.now() + 10_000;
  process.emitWarning(message, "TollgateWarning");
}
