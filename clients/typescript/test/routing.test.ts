import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Client } from "@woodhaven/escrowdb";
import { confirmWrite, openClient, ScriptedNode, waitUntil } from "./scripted-node.js";

const DEPOSIT = { accountId: "us.a", amount: 5n };

async function isPrimary(client: Client, node: ScriptedNode): Promise<boolean> {
  const { id } = await client.deposit(DEPOSIT);
  return node.listIds().includes(id);
}

async function openPair(context: TestContext): Promise<[Client, ScriptedNode, ScriptedNode]> {
  const [first, second] = [new ScriptedNode(), new ScriptedNode()];
  const client = await openClient(context, { us: [first, second] });
  await waitUntil(() => first.probeCount > 0 && second.probeCount > 0);
  await client.deposit(DEPOSIT);
  return (await isPrimary(client, first)) ? [client, first, second] : [client, second, first];
}

test("concurrent calls share a message", async (context) => {
  const node = new ScriptedNode();
  const client = await openClient(context, { us: [node] });
  const responses = await Promise.all(Array.from({ length: 100 }, () => client.deposit(DEPOSIT)));
  assert.equal(new Set(responses.map((response) => response.id)).size, 100);
  assert.equal(node.batches.length, 1);
});

test("slow first probes do not prolong the silence timeout", async (context) => {
  // A stall of this process can exceed the call's timeout, so the test waits for one round without a stall.
  await waitUntil(async () => {
    const nodes = [new ScriptedNode(), new ScriptedNode()];
    for (const node of nodes) node.probeDelayMs = 500;
    const client = await openClient(context, { us: nodes });
    await waitUntil(() => nodes.every((node) => node.probeCount >= 2));
    const { id } = await client.deposit(DEPOSIT);
    for (const node of nodes) node.isPaused = node.listIds().includes(id);
    return client.deposit(DEPOSIT, { timeoutMs: 1000 }).then(Boolean, () => false);
  });
});

test("a read waits for a write's message on a gateway with a batch interval", async (context) => {
  const node = new ScriptedNode();
  node.advice.batchIntervalUs = 6000;
  node.handleOperation = (operation) => (operation.request.case === "deposit" ? confirmWrite(operation) : { case: "account", value: {} });
  const client = await openClient(context, { us: [node] });
  // A stall of this process can let the read's interval pass, so the test waits for one round without a stall.
  await waitUntil(async () => {
    await client.deposit(DEPOSIT);
    const read = client.getAccount({ id: "us.a" });
    await sleep(10);
    await Promise.all([read, client.deposit(DEPOSIT)]);
    return node.batches.at(-1)?.operations.length === 2;
  });
  await client.getAccount({ id: "us.a" });
  assert.equal(node.batches.at(-1)?.operations.length, 1, "a read that no write follows");
});

test("blocked reads leave room for writes", async (context) => {
  const node = new ScriptedNode();
  node.handleOperation = (operation) => (operation.request.case === "deposit" ? confirmWrite(operation) : undefined);
  const client = await openClient(context, { us: [node] }, { attemptTimeoutMs: 60_000, silenceTimeoutMs: 60_000 });
  void Promise.allSettled(Array.from({ length: 9000 }, () => client.getAccount({ id: "us.a" })));
  await waitUntil(() => node.batches.length > 0);
  await client.deposit(DEPOSIT);
  assert.equal(node.listIds().length, 6144 + 1);
});

test("a slow operation is probed, and repeated only after the attempt timeout", async (context) => {
  const node = new ScriptedNode();
  let probeCount = 0;
  node.handleOperation = (operation) => {
    probeCount = node.probeCount - probeCount;
    return node.batches.length > 1 ? confirmWrite(operation) : undefined;
  };
  await (await openClient(context, { us: [node] }, { attemptTimeoutMs: 100 })).deposit(DEPOSIT);
  assert.ok(probeCount >= 2, `${probeCount} probes between the attempts`);
  assert.equal(node.batches.length, 2);
});

test("the standby repeats the writes of a silent primary", async (context) => {
  const [client, primary, standby] = await openPair(context);
  primary.isPaused = true;
  const { id } = await client.deposit(DEPOSIT);
  assert.deepEqual([primary.listIds().at(-1), standby.listIds().at(-1)], [id, id]);
});

test("a gateway that is not serving is left, and probed until it serves", async (context) => {
  const [client, primary, standby] = await openPair(context);
  primary.advice.notServing = true;
  await client.deposit(DEPOSIT);
  assert.ok(await isPrimary(client, standby));
  primary.advice.notServing = false;
  await waitUntil(() => isPrimary(client, primary));
});

test("operations follow the routes as they change", async (context) => {
  const nodes = Array.from({ length: 4 }, () => new ScriptedNode());
  const client = await openClient(context, { us: nodes });
  // The XXH64 of "a" is 0xd24ec4f1a98c6e5b, and that of "abc" is 0x44bc2cf5ad770999.
  for (const routes of [[0, 1, 2, 3], [3, 2, 1, 0]] as const) {
    for (const node of nodes) node.routes = routes.map((index) => `us-${index}`);
    for (const [accountId, shard] of [["a", 3], ["abc", 1]] as const) {
      await waitUntil(async () => {
        const { id } = await client.createTransaction({ legs: [{ from: accountId, to: "us.b", amount: 1n }] });
        return nodes[routes[shard]]?.listIds().includes(id) === true;
      });
    }
  }
});

test("a region that is being retired gets no new ID", async (context) => {
  const us = new ScriptedNode();
  us.status.regionStates = { us: "draining" };
  const client = await openClient(context, { us: [us], eu: [new ScriptedNode()] }, { failoverRegions: ["eu"], failoverTimeoutMs: 200 });
  assert.match((await client.deposit(DEPOSIT)).id, /^eu\./);
});

test("a failover skips a region that is down, and ends when the home region opens", async (context) => {
  const [us, sa, eu] = [new ScriptedNode(), new ScriptedNode(), new ScriptedNode()];
  us.status.closed = sa.isPaused = true;
  const client = await openClient(context, { us: [us], sa: [sa], eu: [eu] }, { failoverRegions: ["sa", "eu"], failoverTimeoutMs: 200 });
  const request = { ...DEPOSIT };
  const waiting = client.deposit(request);
  request.amount = 6n;
  assert.match((await waiting).id, /^eu\./);
  assert.equal((eu.batches[0]?.operations[0]?.request.value as typeof DEPOSIT).amount, 5n);
  us.status.closed = false;
  await waitUntil(() => client.currentRegion === "us");
});
