import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { NodeVersionSchema, type Client } from "@woodhaven/escrowdb";
import { confirmWrite, openClient, ScriptedNode, waitUntil } from "./scripted-node.js";

const FORMAT_1_TOKEN = "AQEAMKLYgkx5-Rhgn4l5";

/** The calls for which a node of the previous release ignores a field, and gives a wrong answer. */
const CALLS: Record<string, (client: Client) => Promise<unknown>> = {
  "a write with matchAnyRegion": (client) => client.deposit({ accountId: "us.a", id: "us.k", amount: 5n, matchAnyRegion: true }),
  "a lookup with matchAnyRegion": (client) => client.getPayment({ accountId: "us.a", paymentId: "us.k", matchAnyRegion: true }),
  "a read with its own token of format 1": (client) => client.getAccount({ id: "us.a" }, { consistencyToken: FORMAT_1_TOKEN }),
  "a read with the client's token of format 1": (client) => {
    client.mergeConsistencyToken(FORMAT_1_TOKEN);
    return client.getAccount({ id: "us.a" });
  },
};

function createNodeOfVersion5(): ScriptedNode {
  const node = new ScriptedNode();
  node.status.version = create(NodeVersionSchema, { clusterVersion: 5 });
  node.handleOperation = (operation) => (operation.request.case === "deposit" ? confirmWrite(operation) : { case: "account", value: {} });
  return node;
}

for (const [name, startCall] of Object.entries(CALLS)) {
  test(`${name} waits for cluster version 6, also before the first status`, async (context) => {
    const node = createNodeOfVersion5();
    const outcome = startCall(await openClient(context, { us: [node] }));
    await waitUntil(() => node.statusCount >= 2);
    assert.equal(node.batches.length, 0);
    node.status.version = create(NodeVersionSchema, { clusterVersion: 6 });
    await outcome;
    assert.equal(node.batches.length, 1);
  });
}

test("other calls do not wait for the first status", async (context) => {
  const node = createNodeOfVersion5();
  const client = await openClient(context, { us: [node] });
  assert.ok(node.server.unregister("/escrowdb.v1.Ledger/GetStatus"));
  await client.deposit({ accountId: "us.a", amount: 5n });
  await client.getAccount({ id: "us.a" });
  await client.getAccount({ id: "us.a" }, { consistencyToken: `${FORMAT_1_TOKEN}~v2.c0000000a.r0.t0000000000000010` });
  assert.equal(node.statusCount, 0);
});
