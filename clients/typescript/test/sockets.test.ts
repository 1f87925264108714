import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "@woodhaven/escrowdb";
import { ScriptedNode, waitUntil } from "./scripted-node.js";

/** Returns a client whose only address is that of a TCP server with the listener `handleSocket`. */
async function openTcpClient(context: TestContext, scheme: string, handleSocket: (socket: Socket) => void): Promise<Client> {
  const server = createServer((socket) => {
    context.after(() => socket.destroy());
    handleSocket(socket.on("error", () => undefined));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const grpc = `127.0.0.1:${(server.address() as AddressInfo).port}`;
  const client = new Client({ token: "secret", regions: { us: { nodes: [{ name: "us-1", grpc, http: `${scheme}://${grpc}` }] } } }, { timeoutMs: 30_000 });
  context.after(() => client.close().then(() => server.close()));
  return client;
}

for (const scheme of ["http", "https"]) {
  test(`close ends a pending handshake of ${scheme}`, async (context) => {
    const sockets: Socket[] = [];
    const client = await openTcpClient(context, scheme, (socket) => sockets.push(socket.resume()));
    await waitUntil(() => sockets.some((socket) => socket.bytesRead > 0));
    await client.close();
    await waitUntil(() => sockets.every((socket) => socket.closed));
  });
}

test("the transfer of a large response is no silence", async (context) => {
  const [node, chunkSize, chunkDelayMs, chunkCount] = [new ScriptedNode(), 1000, 50, 100];
  const address = new URL(`tcp://${await node.start(context)}`);
  const client = await openTcpClient(context, "http", (socket) => {
    const upstream = socket.pipe(connect(Number(address.port), address.hostname));
    const forwardSlowly = async (): Promise<void> => {
      for await (const data of upstream as AsyncIterable<Buffer>) {
        for (let offset = 0; offset < data.length; offset += chunkSize) {
          socket.write(data.subarray(offset, offset + chunkSize));
          if (data.length > chunkSize) await sleep(chunkDelayMs);
        }
      }
    };
    forwardSlowly().catch(() => socket.destroy());
  });
  await waitUntil(() => node.statusCount > 0);
  node.status.name = "x".repeat(chunkSize * chunkCount);
  assert.equal((await client.getStatus()).name, node.status.name);
});
