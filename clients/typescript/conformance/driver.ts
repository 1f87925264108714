// Implements the driver protocol of internal/testtools/conformance/README.md.
import { createWriteStream, type WriteStream } from "node:fs";
import { createInterface } from "node:readline";
import { finished } from "node:stream/promises";
import { fromJson, toJson, type DescMethod, type JsonObject, type Message } from "@bufbuild/protobuf";
import * as escrowdb from "@woodhaven/escrowdb";
import { runLoad, type LoadCommand } from "./load.js";

interface Command extends LoadCommand {
  tag: number;
  command: string;
  client: string;
  failover_regions?: string[];
  record?: string;
  method: string;
  request?: JsonObject;
  timeout_ms?: number;
  cancel_after_ms?: number;
  consistency_token?: string;
  merge_token?: string;
  tokens: string[];
}

const ERROR_KINDS = {
  refused: escrowdb.RefusedError,
  unknown_outcome: escrowdb.UnknownOutcomeError,
  unavailable: escrowdb.UnavailableError,
  invalid: escrowdb.InvalidRequestError,
  conflict: escrowdb.ConflictError,
  not_found: escrowdb.NotFoundError,
  unauthorized: escrowdb.UnauthorizedError,
  restored: escrowdb.RestoredError,
  record: escrowdb.RecordError,
};
const ITERATORS: Record<string, keyof escrowdb.Client> = {
  ListEntries: "iterateEntries",
  ListHolds: "iterateHolds",
  ListRefunds: "iterateRefunds",
  GetStatement: "iterateStatement",
  ListAccounts: "iterateAccounts",
  ListChanges: "followChanges",
};

const clients = new Map<string, { client: escrowdb.Client; record: WriteStream | undefined }>();

function getClient(command: Command): escrowdb.Client {
  const client = clients.get(command.client)?.client;
  if (!client) throw new Error(`client ${command.client} is not open`);
  return client;
}

async function closeClient(name: string): Promise<void> {
  const { client, record } = clients.get(name) ?? {};
  clients.delete(name);
  await client?.close();
  if (record && !record.errored) await finished(record.end());
}

function getMethod(command: Command): DescMethod {
  const method = escrowdb.Ledger.methods.find((candidate) => candidate.name === command.method);
  if (!method) throw new Error(`method ${command.method} is unknown`);
  return method;
}

function invokeMethod(command: Command, name: string): unknown {
  const client = getClient(command);
  const request: Record<string, unknown> = fromJson(getMethod(command).input, command.request ?? {});
  if (command.request?.id === undefined) delete request.id;
  const signal = command.cancel_after_ms === undefined ? undefined : AbortSignal.timeout(command.cancel_after_ms);
  const options: escrowdb.CallOptions = { signal, timeoutMs: command.timeout_ms, consistencyToken: command.consistency_token };
  return Reflect.apply(Reflect.get(client, name) as () => unknown, client, [request, options]);
}

async function listItems(command: Command): Promise<unknown[]> {
  const { output } = getMethod(command);
  const field = output.fields.find((candidate) => candidate.fieldKind === "list");
  if (!field?.message) throw new Error(`method ${command.method} has no pages`);
  const items = [];
  for await (const yielded of invokeMethod(command, ITERATORS[command.method] ?? "") as AsyncIterable<Message & { hasMore?: boolean }>) {
    const elements = yielded.$typeName === output.typeName ? (Reflect.get(yielded, field.localName) as Message[]) : [yielded];
    for (const element of elements) items.push(toJson(field.message, element));
    if (yielded.hasMore === false) break;
  }
  return items;
}

async function runCommand(command: Command): Promise<object> {
  switch (command.command) {
    case "open": {
      const endpoints = await escrowdb.loadEndpoints(command.endpoints);
      const record = command.record === undefined ? undefined : createWriteStream(command.record, { flags: "a" });
      const client = new escrowdb.Client(endpoints, { region: command.region, failoverRegions: command.failover_regions, record });
      clients.set(command.client, { client, record });
      return {};
    }
    case "close":
      await closeClient(command.client);
      return {};
    case "call": {
      const method = getMethod(command);
      return { response: toJson(method.output, (await invokeMethod(command, method.localName)) as Message) };
    }
    case "list":
      return { items: await listItems(command) };
    case "state": {
      const client = getClient(command);
      client.mergeConsistencyToken(command.merge_token ?? "");
      return { token: client.getConsistencyToken(), region: client.currentRegion };
    }
    case "merge_tokens":
      return { token: escrowdb.mergeTokens(...command.tokens) };
    case "load":
      return runLoad(command);
    default:
      throw new Error(`command ${command.command} is unknown`);
  }
}

function describeError(error: unknown): object {
  return {
    kind: Object.entries(ERROR_KINDS).find(([, errorClass]) => error instanceof errorClass)?.[0] ?? "other",
    message: String(error),
    rewind_cursor: error instanceof escrowdb.EscrowError ? error.details?.rewind?.cursor : undefined,
    id: error instanceof escrowdb.RefusedError || error instanceof escrowdb.UnknownOutcomeError ? error.id : undefined,
    reason: error instanceof escrowdb.RefusedError ? escrowdb.Reason[error.reason] : undefined,
  };
}

for await (const line of createInterface({ input: process.stdin })) {
  const command = JSON.parse(line) as Command;
  void runCommand(command)
    .catch((error: unknown) => ({ error: describeError(error) }))
    .then((reply) => process.stdout.write(`${JSON.stringify({ tag: command.tag, ...reply })}\n`));
}
await Promise.all([...clients.keys()].map(closeClient));
