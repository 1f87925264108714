import assert from "node:assert/strict";
import { Writable } from "node:stream";
import { test } from "node:test";
import { status } from "@grpc/grpc-js";
import { Client, Durability, ErrorCause, InvalidRequestError, Ledger, UnknownOutcomeError } from "@woodhaven/escrowdb";
import { confirmWrite, newError, openClient, ScriptedNode, waitUntil } from "./scripted-node.js";

const DEPOSIT = { accountId: "us.a", amount: 5n };

test("every unary call of the API has a method", () => {
  const missing = Ledger.methods.filter((method) => method.methodKind === "unary" && !(method.localName in Client.prototype));
  assert.deepEqual(missing.map(String), []);
});

test("a retry keeps the ID, and waits for the node's delay", async (context) => {
  const node = new ScriptedNode();
  const failures = [newError({ code: status.UNAVAILABLE }), newError({ code: status.RESOURCE_EXHAUSTED, retryAfterMs: 300 })];
  node.handleOperation = (operation) => failures.shift() ?? confirmWrite(operation);
  const client = await openClient(context, { us: [node] });
  const startTime = performance.now();
  const { id } = await client.deposit(DEPOSIT);
  assert.ok(performance.now() - startTime >= 299);
  assert.match(id, /^us\.\w{8}-\w{13}$/);
  assert.deepEqual(node.listIds(), [id, id, id]);
});

test("an answer that does not rule out an execution is an unknown outcome", async (context) => {
  const node = new ScriptedNode();
  const client = await openClient(context, { us: [node] });
  for (const responses of [
    [newError({ code: status.UNAVAILABLE }), newError({ code: status.UNAUTHENTICATED })],
    [newError({ code: status.FAILED_PRECONDITION })],
    [newError({ code: status.UNAVAILABLE, details: { cause: ErrorCause.awaiting_replay } })],
    [{ case: "write" as const, value: { id: "us.k" } }],
  ]) {
    node.handleOperation = (operation) => responses.shift() ?? confirmWrite(operation);
    await assert.rejects(client.deposit({ ...DEPOSIT, id: "us.k" }), { name: "UnknownOutcomeError", id: "us.k" });
  }
  await assert.rejects(client.deposit({ ...DEPOSIT, durability: Durability.two_regions }), /outcome unknown.*ignored the durability/);
});

test("the status of a stream does not rule out the execution of its unanswered writes", async (context) => {
  for (const code of [status.UNAUTHENTICATED, status.PERMISSION_DENIED, status.INVALID_ARGUMENT, status.NOT_FOUND]) {
    const [node, lines] = [new ScriptedNode(), [] as string[]];
    const record = new Writable({ write: (line: Buffer, _, done) => done(void lines.push(line.toString())) });
    const client = await openClient(context, { us: [node] }, { record });
    node.handleOperation = () => undefined;
    const outcome = client.deposit({ ...DEPOSIT, id: "us.k" }).then(
      () => "confirmed",
      (error: unknown) => (error as Error).name,
    );
    await waitUntil(() => node.listIds().length === 1);
    node.handleOperation = confirmWrite;
    node.endStreams(code);
    assert.match(await outcome, /^(confirmed|UnknownOutcomeError)$/, status[code]);
    assert.doesNotMatch(lines.join(""), /"code"/, "an error's line cancels that of the request");
  }
});

test("a signal and close end pending calls", async (context) => {
  const node = new ScriptedNode();
  node.handleOperation = () => undefined;
  const client = await openClient(context, { us: [node] });
  const controller = new AbortController();
  const aborted = assert.rejects(client.deposit(DEPOSIT, { signal: controller.signal }), { name: "UnknownOutcomeError", cause: "reason" });
  const closed = assert.rejects(client.getAccount({ id: "us.a" }), { name: "UnavailableError", message: /client is closed/ });
  await waitUntil(() => node.listIds().length === 2);
  controller.abort("reason");
  await aborted;
  await client.close();
  await closed;
  await assert.rejects(client.deposit(DEPOSIT), UnknownOutcomeError);
});

test("a request that the encoder would change is not sent", async (context) => {
  const node = new ScriptedNode();
  const client = await openClient(context, { us: [node] });
  for (const [fields, message] of [
    [{ amount: 2 ** 53 }, /amount is the number 9007199254740992, expected a bigint/],
    [{ amount: 2n ** 63n }, /int64/],
    [{ payees: [{ to: "us.b", amount: "5" }] }, /amount is the string 5/],
    [{ local_only: true }, /has no field local_only/],
    [{ constructor: 1 }, /has no field constructor/],
    [{ localOnly: "false" }, /expected a boolean/],
    [{ durability: "two_regions" }, /enum Durability/],
    [{ reference: "\ud83d" }, /well-formed/],
    [{ metadata: new Map([["a", "b"]]) }, /plain object/],
    [{ metadata: Object.create({ a: "b" }) as object }, /metadata is .*plain object/],
    [{ id: "" }, /id is empty/],
  ] as [object, RegExp][]) {
    await assert.rejects(client.transfer({ ...DEPOSIT, ...fields }), { name: "InvalidRequestError", message });
  }
  await assert.rejects(client.deposit(DEPOSIT, { timeoutMs: Infinity }), InvalidRequestError);
  assert.deepEqual(node.batches, []);
});

test("a time that is no Timestamp is not sent", async (context) => {
  class Instant {
    readonly #ms = Date.now();
    getMs(): number {
      return this.#ms;
    }
  }
  const client = await openClient(context, { us: [new ScriptedNode()] }, { timeoutMs: 1000 });
  for (const time of [new Date(), new Instant(), [], Promise.resolve({ seconds: 1n })] as object[]) {
    await assert.rejects(client.getBalance({ accountId: "us.a", time }), { name: "InvalidRequestError", message: /^time is .*Timestamp/ });
    await assert.rejects(client.followChanges({ startTime: time }).next(), { name: "InvalidRequestError", message: /^startTime is / });
    await assert.rejects(client.iterateAccounts({ time }).next(), { name: "InvalidRequestError", message: /^time is / });
  }
  await assert.rejects(client.replayWrites({ writes: [{ request: { deposit: DEPOSIT } as object }] }), /Operation has no field deposit/);
});

test("getters and inherited fields are sent", async (context) => {
  class Capture {
    readonly accountId = "us.a";
    readonly #name = "k";
    get id(): string {
      return `us.${this.#name}`;
    }
    get keepOpen(): boolean {
      return this.#name.length > 0;
    }
  }
  const node = new ScriptedNode();
  const client = await openClient(context, { us: [node] });
  await client.captureHold(new Capture());
  await client.deposit(Object.create({ ...DEPOSIT, matchAnyRegion: true }) as object);
  const [capture, deposit] = node.batches.flatMap((batch) => batch.operations.map(({ request }) => request.value as Record<string, unknown>));
  assert.deepEqual([capture?.id, capture?.keepOpen, deposit?.amount, deposit?.matchAnyRegion], ["us.k", true, 5n, true]);
  await assert.rejects(client.followChanges(Object.create({ partition: 1 }) as object, { timeoutMs: 1000 }).next(), /partition is the number 1/);
  await assert.rejects(client.iterateEntries(Object.create({ accountId: 1 }) as object, { timeoutMs: 1000 }).next(), /accountId is the number 1/);
});

for (const regions of [["us", "eu"], ["us"]]) {
  test(`a write that ends before not_replicated gets its local outcome recorded only with a second region: ${regions.join()}`, async (context) => {
    const [node, lines, controller] = [new ScriptedNode(), [] as string[], new AbortController()];
    const record = new Writable({ write: (line: Buffer, _, done) => done(void lines.push(line.toString())) });
    node.status.regions = regions;
    const client = await openClient(context, { us: [node] }, { record });
    await client.deposit({ ...DEPOSIT, matchAnyRegion: true }); // Waits until the client has a status.
    lines.length = 0;
    node.handleOperation = () => {
      controller.abort();
      node.handleOperation = confirmWrite;
      return undefined;
    };
    await assert.rejects(client.deposit({ ...DEPOSIT, durability: Durability.two_regions }, { signal: controller.signal }), UnknownOutcomeError);
    if (regions.length > 1) await waitUntil(() => lines.length === 3);
    else await client.deposit({ ...DEPOSIT, id: "us.later" });
    assert.equal(lines.length, 3);
    assert.match(lines[2] ?? "", /"amount":"5"}},"answer":.*confirmed/);
  });
}

test("a confirmation that the record lacks is an unknown outcome", async (context) => {
  const lines: string[] = [];
  const record = new Writable({ write: (line: Buffer, _, done) => done(lines.push(line.toString()) > 1 ? new Error("disk is full") : null) });
  const client = await openClient(context, { us: [new ScriptedNode()] }, { record });
  await assert.rejects(client.deposit({ ...DEPOSIT, id: "us.k" }), { name: "UnknownOutcomeError", message: /disk is full/ });
  assert.deepEqual(JSON.parse(lines[0] ?? ""), { request: { deposit: { account_id: "us.a", id: "us.k", amount: "5" } }, answer: null });
});

test("an exception of the record's stream is a record error", async (context) => {
  const record = new Writable({ write: () => assert.fail("disk is full") });
  const client = await openClient(context, { us: [new ScriptedNode()] }, { record });
  for (const id of ["us.first", "us.second"]) await assert.rejects(client.deposit({ ...DEPOSIT, id }), { name: "RecordError", message: /disk is full/ });
  await assert.rejects(client.createHold({ ...DEPOSIT, timeout: { seconds: 10n, nanos: -5 } }), InvalidRequestError);
  await client.close();
});

test("merged tokens cannot exceed what a request may have", async (context) => {
  const client = await openClient(context, { us: [new ScriptedNode()] });
  const tokens = Array.from({ length: 200 }, (_, region) => `v2.c0000000a.r${region}.t0000000000000010`);
  assert.throws(() => client.mergeConsistencyToken(tokens.join("~")), InvalidRequestError);
  assert.equal(client.getConsistencyToken(), "");
});

test("a cluster of an earlier version is named as the cause", async (context) => {
  const node = new ScriptedNode();
  node.status.version = undefined;
  const client = await openClient(context, { us: [node] });
  await waitUntil(() => client.deposit(DEPOSIT, { timeoutMs: 50 }).then(() => false, (error: unknown) => String(error).includes("this client needs 6")));
});
