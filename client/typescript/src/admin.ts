import { createHash, randomUUID } from "node:crypto";
import type { Http2Session } from "node:http2";
import { isIP } from "node:net";
import { ReadableStream, type ReadableStreamDefaultController } from "node:stream/web";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, type SecureContextOptions } from "node:tls";
import { type CallOptions, type Client, Code, ConnectError, createClient, type Interceptor, type Transport } from "@connectrpc/connect";
import { createConnectTransport, Http2SessionManager } from "@connectrpc/connect-node";
import { timestampFromDate } from "@bufbuild/protobuf/wkt";
import { AdminService } from "./gen/index.js";
import { generateKey, keyId } from "./keys.js";
import { refusingRevoked } from "./revoked.js";
import { refuseSlips, unknownField } from "./slips.js";

export interface AdminOptions {
  /** The keepers' `admin` addresses, such as `https://10.1.0.10:7401`, in order of preference. */
  urls: string[];
  /** An admin token, or a function that returns the current one. */
  token: string | (() => string | Promise<string>);
  /** To trust the cluster's authority: `{ ca: readFileSync("ca.pem") }`. */
  tls?: SecureContextOptions;
  /** How long a call is retried, unless it has a `timeoutMs` of its own. The default is 30,000, and 0 is for ever. */
  timeoutMs?: number;
}

export interface NewKey {
  tenant: string;
  scopes?: string[];
  /** For people, such as "billing job". */
  name?: string;
  /** Begins the key, such as "sk_live_". */
  prefix?: string;
  expiresAt?: Date;
}

export interface CreatedKey {
  /** The secret. Show it to its owner once: nothing can recover it. */
  key: string;
  id: string;
  hint: string;
  /** Pass this to `Gates.observe` to use the key at once. */
  version: bigint;
}

/**
 * Every method of the admin API. A failure is a ConnectError. To a write, `Code.Unavailable` means that the
 * outcome is unknown, and any other code that nothing changed, unless you cancelled the call yourself.
 */
export type Admin = Client<typeof AdminService> & {
  /** Generates a key and registers it. Only its id, its prefix and its last four characters reach a keeper. */
  createKey(key: NewKey): Promise<CreatedKey>;
};

export function createAdmin(options: AdminOptions): Admin {
  const client = createClient(AdminService, failover(options));
  return {
    ...client,
    backup: endedByItsReader(client.backup, 1),
    import: endedByItsReader(client.import, Infinity), // it need not be read to be saved
    async createKey({ tenant, scopes, name, prefix = "", expiresAt, ...others }) {
      const [other] = Object.keys(others);
      if (other) throw unknownField("NewKey", other);
      const key = generateKey(tenant, prefix);
      const [id, hint] = [keyId(key), prefix + key.slice(-4)];
      const value = { id, tenant, scopes, name, hint, expiresAt: expiresAt && timestampFromDate(expiresAt) };
      const { version } = await client.apply({ changes: [{ kind: { case: "putKey", value } }] });
      return { key, id, hint, version };
    },
  };
}

/**
 * Has a stream cancelled when its reader leaves the loop, which Connect does not do. It reads some messages ahead,
 * so a failure waits for the reader and does not end the process.
 */
function endedByItsReader<Request, Message>(call: (request: Request, options?: CallOptions) => AsyncIterable<Message>, ahead: number): typeof call {
  return (request, options) => {
    const left = new AbortController();
    const cancel = () => left.abort(options?.signal?.reason);
    options?.signal?.addEventListener("abort", cancel); // AbortSignal.any would let Node collect a timeout's signal
    if (options?.signal?.aborted) cancel();
    const end = () => {
      options?.signal?.removeEventListener("abort", cancel);
      left.abort();
    };
    const source = call(request, { ...options, signal: left.signal })[Symbol.asyncIterator]();
    let failure: unknown; // which must follow the messages that came before it
    const pull = async (queue: ReadableStreamDefaultController<Message>) => {
      const next = await source.next().catch((reason: unknown) => void (failure = reason));
      if (next && !next.done) return queue.enqueue(next.value);
      end();
      queue.close();
    };
    const messages = new ReadableStream({ pull, cancel: end }, { highWaterMark: ahead });
    return (async function* () {
      yield* messages;
      if (failure) throw failure;
    })();
  };
}

/** Methods that change nothing, and those whose `id` makes a second copy harmless. Any other is sent once at most. */
const reads = /^(List|Get|Find|Explain$|Why$|Status$|WhoAmI$|Quota$|Traffic$|ShadowRules$|Enforce$)/;
const withId = /^(Apply|Undo)$/;

/** A keeper waits 4 s for a majority. Tries get longer once every keeper has been slow, since a large edit may take 16 s. */
const firstTryMs = 5000;
const pauseMs = 200;

/**
 * Listens for each connection's errors for as long as it lives. Connect stops listening once it has replaced
 * a connection, and Node ends the process at an error that nobody hears. Calls hear of a failure from their own streams.
 */
class Connections extends Http2SessionManager {
  #latest: Http2Session | undefined;

  override async request(...call: Parameters<Http2SessionManager["request"]>) {
    const stream = await super.request(...call);
    this.#latest = stream.session?.off("error", ignore).on("error", ignore);
    return stream;
  }

  /** Closes the connection once the calls that it carries have ended. The next call makes another. */
  retire(): void {
    this.#latest?.close();
  }
}

function ignore(): void {}

/** Talks to one keeper, and moves to the next when that one fails. */
function failover({ urls, token, tls, timeoutMs: defaultTimeoutMs = 30_000 }: AdminOptions): Transport {
  if (urls.length === 0) throw new TypeError("tollgate: urls lists no keeper");
  const bearer: Interceptor = (next) => async (request) => {
    request.header.set("Authorization", `Bearer ${typeof token === "string" ? token : await token()}`);
    return next(request);
  };
  function dial(baseUrl: string) {
    const connections = new Connections(baseUrl, {}, knocking(baseUrl, refusingRevoked(tls)));
    return { connections, ...createConnectTransport({ baseUrl, httpVersion: "2", sessionManager: connections, interceptors: [bearer] }) };
  }
  const keepers = urls.map(dial);
  const limitOf = (timeoutMs = defaultTimeoutMs) => (timeoutMs > 0 ? timeoutMs : Infinity);
  let current = 0;

  const transport: Transport = {
    // A stream is not sent again, so a read first finds a keeper that is current. After a failure the next goes to another.
    async stream(method, signal, timeoutMs, header, input, values) {
      const searchMs = Math.min(limitOf(timeoutMs), limitOf());
      await transport.unary(AdminService.method.listPlans, signal, searchMs, header, { pageSize: 1 }).catch((reason: unknown) => {
        if (!isRefusal(ConnectError.from(reason))) throw reason; // the stream gives its own refusal
      });
      const at = current;
      const fail = (reason: unknown): never => {
        const error = ConnectError.from(reason);
        if (signal?.aborted || isRefusal(error)) throw error;
        if (current === at) current = (at + 1) % keepers.length;
        const unknown = method.name === "Import" && !isUnsent(error);
        throw new ConnectError(unknown ? `the outcome is unknown: ${error.rawMessage}` : error.rawMessage, Code.Unavailable, undefined, undefined, error);
      };
      let badInput: { error: unknown } | undefined; // which waits until the batches before it are acknowledged
      async function* checked() {
        let isFirst = true;
        try {
          for await (const message of input) {
            refuseSlips(method.input, message);
            isFirst = false;
            yield message;
          }
        } catch (error) {
          if (isFirst) throw error;
          badInput = { error };
        }
      }
      // Node keeps a cancelled stream open while any of it is unread. So a stream has a connection that ends with it.
      const keeper = dial(urls[at]!);
      signal?.addEventListener("abort", () => setImmediate(() => keeper.connections.abort()), { once: true });
      const response = await keeper.stream(method, signal, timeoutMs, header, checked(), values).catch(fail);
      async function* messages() {
        try {
          yield* response.message;
        } catch (reason) {
          fail(reason);
        }
        if (badInput) throw badInput.error || new Error("the import's input failed");
      }
      return { ...response, message: messages() };
    },

    async unary(method, signal, timeoutMs, header, input, values) {
      refuseSlips(method.input, input);
      // Vouch speaks of one keeper's disk, so it must never drift to another.
      if (method.name === "Vouch" && keepers.length > 1) throw new ConnectError("to vouch for a keeper, use a client that has only its URL", Code.InvalidArgument);
      if (withId.test(method.name)) input = { ...input, id: (input as { id?: string }).id || randomUUID() };
      const deadline = performance.now() + limitOf(timeoutMs);
      let unknown = false; // a copy of the write may be saved, whatever later ones are told
      for (let slow = 0; ; ) {
        const [at, keeper] = [current, keepers[current]!];
        const tryMs = Math.min(firstTryMs * 2 ** Math.floor(slow / keepers.length), deadline - performance.now());
        try {
          return await keeper.unary(method, signal, Math.max(1, Math.ceil(tryMs)), header, input, values);
        } catch (reason) {
          const error = ConnectError.from(reason);
          if (signal?.aborted) throw error;
          const refused = isRefusal(error);
          unknown ||= !refused && !isUnsent(error) && !reads.test(method.name);
          if (!refused && current === at) current = (at + 1) % keepers.length;
          if (error.code === Code.DeadlineExceeded) {
            slow++;
            keeper.connections.retire(); // it may have gone silent
          }
          if (refused || (unknown && !withId.test(method.name)) || performance.now() + pauseMs >= deadline) {
            if (refused && !unknown) throw error;
            throw new ConnectError(unknown ? `the outcome is unknown: ${error.rawMessage}` : error.rawMessage, Code.Unavailable, undefined, undefined, error);
          }
          await sleep(pauseMs, undefined, { signal }).catch(() => {}); // the next try fails as cancelled
        }
      }
    },
  };
  return transport;
}

/**
 * Has the TLS hello offer a hash of each authority, so that a keeper holds the handshake apart from a flood of strangers'.
 * The words must agree with OperatorKnocks in internal/wire/pki. Node offers only h2 on a connection that it makes itself.
 */
function knocking(url: string, tls?: SecureContextOptions) {
  const hash = (...parts: (string | Buffer)[]) => parts.reduce((sum, part) => sum.update(part), createHash("sha256")).digest("hex").slice(0, 32);
  const authorities = [...[tls?.ca].flat().join("\n").matchAll(/-----BEGIN CERTIFICATE-----([^-]*)-----END/g)].slice(0, 4);
  const words = authorities.map(([, der]) => `tollgate/operator/${hash(`tollgate/knock/${hash("tollgate knock", Buffer.from(der!, "base64"))}`)}`);
  if (words.length === 0 || !url.startsWith("https:")) return tls;
  const createConnection = ({ hostname, port }: URL) => {
    const host = hostname.replace(/^\[|\]$/g, "");
    return connect({ host, port: Number(port || 443), servername: isIP(host) ? undefined : host, ...tls, ALPNProtocols: ["h2", ...words] });
  };
  return { ...tls, createConnection };
}

/** Reports whether a keeper itself said no. Connect gives a broken connection one of the other codes. */
function isRefusal({ code, cause }: ConnectError): boolean {
  const refusals = [Code.InvalidArgument, Code.NotFound, Code.AlreadyExists, Code.PermissionDenied, Code.FailedPrecondition, Code.Unauthenticated, Code.Unimplemented, Code.ResourceExhausted, Code.OutOfRange];
  return cause === undefined && refusals.includes(code);
}

/** Reports whether a request failed before it could leave. */
function isUnsent({ cause }: ConnectError): boolean {
  const { syscall, code } = (cause ?? {}) as NodeJS.ErrnoException;
  return syscall === "connect" || syscall === "getaddrinfo" || /CERT|UNABLE_TO_VERIFY/.test(code ?? "");
}
