import { X509Certificate } from "node:crypto";
import { readFile } from "node:fs/promises";
import { isIPv4 } from "node:net";

export interface NodeEndpoint {
  name: string;
  /** The host:port of the gRPC API. */
  grpc: string;
  /** The base URL of the JSON API. If it is https, the client uses TLS even on loopback. */
  http?: string;
  gateway?: boolean;
}

/** The content of an endpoints file. */
export interface Endpoints {
  /** The API's bearer token. */
  token: string;
  regions: Record<string, { nodes: NodeEndpoint[] }>;
  /** The PEM certificate of the authority that signed the nodes' certificates. Default: the system's authorities. */
  ca_certificate?: string;
  /** The serial numbers of the node certificates to refuse. */
  revoked_certificates?: string[];
}

/** Reads and validates an endpoints file, such as `application-endpoints.json`. */
export async function loadEndpoints(path: string | URL): Promise<Endpoints> {
  const content = await readFile(path);
  try {
    return validateEndpoints(parseJson(content));
  } catch (cause) {
    throw new Error(`endpoints file ${String(path)}: ${(cause as Error).message}`, { cause });
  }
}

/** The parser's own message quotes the text, which has the token. */
function parseJson(content: Uint8Array): unknown {
  let position: string;
  try {
    return JSON.parse(new TextDecoder("utf-8", { fatal: true }).decode(content));
  } catch (error) {
    position = / at position \d+/.exec(String(error))?.[0] ?? "";
  }
  throw new Error(`syntax error${position}, expected JSON in UTF-8`);
}

function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}

export function validateEndpoints(value: unknown): Endpoints {
  if (!isObject(value) || !isObject(value.regions) || Object.keys(value.regions).length === 0) {
    throw new Error("regions is empty, expected at least one region");
  }
  if (typeof value.token !== "string" || !/^[!-~]+$/.test(value.token)) {
    throw new Error("token is missing or malformed, expected printable ASCII without white space");
  }
  for (const [name, region] of Object.entries(value.regions)) {
    if (!isObject(region) || !Array.isArray(region.nodes) || region.nodes.length === 0) {
      throw new Error(`regions.${name}.nodes is empty, expected at least one node`);
    }
    for (const [index, node] of (region.nodes as unknown[]).entries()) {
      const address = isObject(node) ? node.grpc : undefined;
      if (typeof address !== "string" || getHost(address) === undefined) {
        throw new Error(`regions.${name}.nodes[${index}].grpc is ${JSON.stringify(address)}, expected host:port`);
      }
    }
  }
  const serialNumbers = value.revoked_certificates ?? [];
  if (!Array.isArray(serialNumbers) || !serialNumbers.every((text) => typeof text === "string" && /^[0-9a-f]{40}$/.test(text))) {
    throw new Error(`revoked_certificates is ${JSON.stringify(serialNumbers)}, expected serial numbers of 40 lower-case hexadecimal digits`);
  }
  try {
    if (value.ca_certificate) new X509Certificate(value.ca_certificate as string);
  } catch (cause) {
    throw new Error("ca_certificate contains no PEM certificate", { cause });
  }
  return value as unknown as Endpoints;
}

/** Returns the host of host:port without brackets, or undefined for a malformed address. */
export function getHost(address: string): string | undefined {
  const match = /^(?:\[([^\]]+)\]|([^\s:/]+)):\d{1,5}$/.exec(address);
  return match?.[1] ?? match?.[2];
}

/** Is true unless the address is on loopback and its `http` is not https. An address that is not listed follows those that are. */
export function usesTls(endpoints: Endpoints, address: string): boolean {
  const host = getHost(address) ?? "";
  const isLoopback = host === "localhost" || host === "::1" || (isIPv4(host) && host.startsWith("127."));
  const nodes = Object.values(endpoints.regions).flatMap((region) => region.nodes);
  const listed = nodes.find((node) => node.grpc === address);
  return !isLoopback || (listed ? [listed] : nodes).some((node) => node.http?.startsWith("https://"));
}
