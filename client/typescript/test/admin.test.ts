// A stand-in plays the keeper. TestTheTypeScriptAdminClient in e2e/ runs each of these by its name.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import http2 from "node:http2";
import net, { type AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { ServiceImpl } from "@connectrpc/connect";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import { AdminService } from "../src/gen/index.js";
import { type AdminOptions, createAdmin } from "../src/index.js";

/** Serves a keeper behind a firewall. After `forget`, the connections that were open carry nothing. */
async function standIn(t: TestContext, methods: Partial<ServiceImpl<typeof AdminService>>) {
  const sockets: net.Socket[] = [];
  t.after(() => sockets.forEach((socket) => socket.destroy()));
  async function listen(server: net.Server): Promise<number> {
    t.after(() => void server.close());
    await once(server.listen(0, "127.0.0.1"), "listening");
    return (server.address() as AddressInfo).port;
  }
  const keeper = await listen(http2.createServer(connectNodeAdapter({ routes: (router) => router.service(AdminService, methods) })));
  const firewall = await listen(net.createServer((near) => {
    const far = net.connect(keeper, "127.0.0.1");
    sockets.push(near.on("error", () => {}), far.on("error", () => {}));
    near.pipe(far).pipe(near);
  }));
  const options = { urls: [`http://127.0.0.1:${firewall}`], token: "any" };
  return {
    options,
    client: () => createAdmin(options),
    forget: () => sockets.forEach((socket) => socket.unpipe()),
  };
}

/** Runs code that has a client, `admin`, in a process that must then end by itself. */
function runProgram(options: AdminOptions, code: string) {
  const program = `
    import { createAdmin } from ${JSON.stringify(new URL("../src/index.js", import.meta.url))};
    const admin = createAdmin(${JSON.stringify(options)});${code}`;
  return promisify(execFile)(process.execPath, ["--expose-gc", "--input-type=module", "-e", program], { timeout: 60_000 });
}

test("a backup ends when its reader leaves the loop", async (t) => {
  let ended: Promise<unknown> = Promise.resolve();
  const keeper = await standIn(t, {
    listPlans: () => ({}),
    async *backup(_, { signal }) {
      ended = once(signal, "abort");
      yield { chunk: new Uint8Array(1) };
      await ended;
    },
  });
  const admin = keeper.client();
  const cancel = new AbortController();
  for await (const _ of admin.backup({}, { signal: cancel.signal })) break;
  cancel.abort();
  assert.ok(await Promise.race([ended, sleep(60_000, false, { ref: false })]), "a backup that is cancelled goes on");

  for await (const _ of admin.backup({})) break;
  await admin.listPlans({}); // which follows any cancellation on the same connection
  assert.ok(await Promise.race([ended, sleep(1000, false)]), "the keeper is still sending");
});

test("a program exits though it left chunks unread", async (t) => {
  const { options } = await standIn(t, {
    listPlans: () => ({}),
    async *backup() {
      for (let i = 0; i < 100; i++) yield { chunk: randomBytes(1 << 14) };
    },
  });
  await runProgram(options, `
    for await (const _ of admin.backup({})) {
      await new Promise((resume) => setTimeout(resume, 200));
      break;
    }`);
});

test("a signal outlasts collections", async (t) => {
  const { options } = await standIn(t, {
    listPlans: () => ({}),
    async *backup(_, { signal }) {
      await once(signal, "abort");
    },
  });
  await runProgram(options, `
    setInterval(gc, 20).unref();
    await admin.backup({}, { signal: AbortSignal.timeout(1000) })[Symbol.asyncIterator]().next().catch(() => {});`);
});

test("calls that time out share one handshake", async (t) => {
  const sockets: net.Socket[] = [];
  const deaf = net.createServer((socket) => sockets.push(socket.on("error", () => {})));
  t.after(() => (deaf.close(), sockets.forEach((socket) => socket.destroy())));
  await once(deaf.listen(0, "127.0.0.1"), "listening");
  const admin = createAdmin({ urls: [`https://127.0.0.1:${(deaf.address() as AddressInfo).port}`], token: "any" });
  for (let i = 0; i < 10; i++) await assert.rejects(admin.listPlans({}, { timeoutMs: 50 }));
  assert.ok(sockets.length <= 1, `it made ${sockets.length} connections`);
});

test("a timeout of zero is no timeout", async (t) => {
  const admin = (await standIn(t, { apply: () => sleep(100, {}) })).client();
  await admin.apply({});
  await admin.apply({}, { timeoutMs: 0 }).catch((error: unknown) => assert.fail(`with no timeout: ${error}`));
});

test("a silent connection is not used again", async (t) => {
  const keeper = await standIn(t, { apply: () => ({}) });
  const admin = keeper.client();
  await admin.apply({});
  keeper.forget();
  await admin.apply({}, { timeoutMs: 300 }).catch(() => {}); // this try finds it silent
  await keeper.client().apply({});
  await admin.apply({}, { timeoutMs: 3000 }).catch((error: unknown) => assert.fail(`beside a healthy keeper: ${error}`));
});

const acknowledges: Partial<ServiceImpl<typeof AdminService>> = {
  listPlans: () => ({}),
  async *import(batches) {
    for await (const _ of batches) yield await sleep(20, {});
  },
};

test("a failure waits for its reader", async (t) => {
  const { stdout } = await runProgram((await standIn(t, acknowledges)).options, `
    const chunks = admin.backup({}, { signal: AbortSignal.abort() });
    await new Promise((resume) => setTimeout(resume, 200));
    try { for await (const _ of chunks); } catch (error) { console.log(error.name); }`);
  assert.equal(stdout, "ConnectError\n");
});

test("an import that is not read lets its program end", async (t) => {
  await runProgram((await standIn(t, acknowledges)).options, `admin.import((async function* () { yield* [{}, {}, {}]; })());`);
});

test("a slip follows the acknowledgements of earlier batches", async (t) => {
  const batches = (async function* () {
    yield* [{ id: "a" }, { id: "a", key_ids: "" }];
  })();
  let acknowledged = 0;
  await assert.rejects(async () => {
    for await (const _ of (await standIn(t, acknowledges)).client().import(batches)) acknowledged++;
  }, /no field key_ids/);
  assert.equal(acknowledged, 1);
});

test("an input's error follows the acknowledgements of earlier batches", async (t) => {
  const failure = new Error("the file cannot be read");
  const batches = (async function* () {
    yield* [{ id: "a" }, { id: "a" }];
    throw failure;
  })();
  let acknowledged = 0;
  await assert.rejects(async () => {
    for await (const _ of (await standIn(t, acknowledges)).client().import(batches)) acknowledged++;
  }, (error) => error === failure);
  assert.equal(acknowledged, 2);
});
