import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { create, fromBinary, toBinary, type DescMethod, type Message, type MessageInitShape } from "@bufbuild/protobuf";
import { Server, ServerCredentials, type sendUnaryData, type ServerDuplexStream, type UntypedHandleCall } from "@grpc/grpc-js";
import { Client, GatewayRoutesSchema, Ledger, NodeStatusSchema, ResultBatchSchema, ResultSchema, Status } from "@woodhaven/escrowdb";
import type { ClientOptions, Endpoints, Operation, OperationBatch, OperationErrorSchema } from "@woodhaven/escrowdb";

export type Response = MessageInitShape<typeof ResultSchema>["response"];

export function getId(operation: Operation): string {
  return (operation.request.value as { id: string }).id;
}

export function confirmWrite(operation: Operation): Response {
  return { case: "write", value: { id: getId(operation), status: Status.confirmed } };
}

export function newError(error: MessageInitShape<typeof OperationErrorSchema>): Response {
  return { case: "error", value: error };
}

/** A gateway that answers Execute, GetStatus and GetGatewayRoutes as a test says. */
export class ScriptedNode {
  /** Returns undefined to leave the operation unanswered. */
  handleOperation: (operation: Operation) => Response = confirmWrite;
  advice: { notServing?: boolean; batchIntervalUs?: number } = {};
  routes: string[] = [];
  status = create(NodeStatusSchema, { region: "us", ready: true, version: { clusterVersion: 6 } });
  isPaused = false;
  probeCount = 0;
  statusCount = 0;
  probeDelayMs = 0;
  readonly batches: OperationBatch[] = [];
  readonly server = new Server();
  readonly #streams = new Set<ServerDuplexStream<OperationBatch, object>>();

  /** Ends every Execute stream with the status `code`, as a proxy can. */
  endStreams(code: number): void {
    for (const stream of this.#streams) stream.emit("error", { code, details: "the stream has ended" });
    this.#streams.clear();
  }

  listIds(): string[] {
    return this.batches.flatMap((batch) => batch.operations.map(getId));
  }

  /** Returns the address. */
  async start(context: TestContext): Promise<string> {
    this.#register(Ledger.method.execute, "bidi", (stream: ServerDuplexStream<OperationBatch, object>) => {
      this.#streams.add(stream);
      stream.on("data", (batch: OperationBatch) => {
        const isProbe = batch.operations.length === 0;
        if (isProbe) this.probeCount++;
        else this.batches.push(batch);
        const results = batch.operations.map((operation) => ({ tag: operation.tag, response: this.handleOperation(operation) })).filter(({ response }) => response);
        if (this.isPaused || (!isProbe && results.length === 0)) return;
        const answer = create(ResultBatchSchema, { ...this.advice, results });
        if (isProbe && this.probeDelayMs > 0) setTimeout(() => stream.write(answer), this.probeDelayMs);
        else stream.write(answer);
      });
    });
    this.#register(Ledger.method.getStatus, "unary", (_: unknown, respond: sendUnaryData<object>) => {
      this.statusCount++;
      if (!this.isPaused) respond(null, this.status);
    });
    this.#register(Ledger.method.getGatewayRoutes, "unary", (_: unknown, respond: sendUnaryData<object>) => {
      if (!this.isPaused) respond(null, create(GatewayRoutesSchema, { gateways: this.routes }));
    });
    context.after(() => this.server.forceShutdown());
    return `127.0.0.1:${await promisify(this.server.bindAsync.bind(this.server))("127.0.0.1:0", ServerCredentials.createInsecure())}`;
  }

  #register(method: DescMethod, kind: string, handler: UntypedHandleCall): void {
    const encode = (message: Message): Buffer => Buffer.from(toBinary(method.output, message));
    this.server.register(`/${Ledger.typeName}/${method.name}`, handler, encode, (data) => fromBinary(method.input, data), kind);
  }
}

/** Starts the nodes of each region, and returns a client whose home region is us. */
export async function openClient(context: TestContext, regions: Record<string, ScriptedNode[]>, options: ClientOptions = {}): Promise<Client> {
  const endpoints: Endpoints = { token: "secret", regions: {} };
  for (const [region, nodes] of Object.entries(regions)) {
    const addresses = await Promise.all(nodes.map((node) => node.start(context)));
    endpoints.regions[region] = { nodes: addresses.map((grpc, index) => ({ name: `${region}-${index}`, grpc, gateway: true })) };
  }
  const client = new Client(endpoints, { region: "us", timeoutMs: 60_000, ...options });
  context.after(() => client.close());
  return client;
}

export async function waitUntil(condition: () => boolean | Promise<boolean>): Promise<void> {
  for (const deadline = performance.now() + 60_000; !(await condition()); ) {
    if (performance.now() > deadline) throw new Error(`timed out waiting until ${condition.toString()}`);
    await sleep(10);
  }
}
