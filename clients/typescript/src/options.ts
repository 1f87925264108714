import type { Endpoints } from "./endpoints.js";
import { InvalidRequestError } from "./errors.js";

export interface ClientOptions {
  /** The home region. It is optional if the endpoints list one region. */
  region?: string | undefined;
  /**
   * These get the calls, in this order of preference, while the home region is unreachable or closed. New IDs then have their prefix,
   * and a write that has an ID keeps it. A read there shows the writes of its token, but may lack other clients' writes.
   */
  failoverRegions?: readonly string[] | undefined;
  /** Gets the lines that `escrowdb replay` reads: a write's request before it is sent, and its answer before the caller gets that. */
  record?: NodeJS.WritableStream | undefined;
  /** Limits a call, retries included. Default 10,000. */
  timeoutMs?: number | undefined;
  /** Limits the time that one node works on one attempt. Default 2,000. */
  attemptTimeoutMs?: number | undefined;
  /** How long a node with pending calls may send nothing before they move to another. Default 200. */
  silenceTimeoutMs?: number | undefined;
  /** How long a region may be unavailable before the client changes to another. Default 1,000. */
  failoverTimeoutMs?: number | undefined;
}

export interface CallOptions {
  /** Ends the call. A write then has an unknown outcome. */
  signal?: AbortSignal | undefined;
  /** Replaces the client's `timeoutMs`. In an iterator, it applies to each page. */
  timeoutMs?: number | undefined;
  /** Is sent instead of the client's token, and never enters it. The token of the response covers it. With "", the call sends none. */
  consistencyToken?: string | undefined;
}

/** The options of a client, with their defaults. */
export interface Settings {
  /** The home region, and then the failover regions. */
  readonly regions: readonly [string, ...string[]];
  readonly timeoutMs: number;
  readonly attemptTimeoutMs: number;
  readonly silenceTimeoutMs: number;
  readonly failoverTimeoutMs: number;
}

/** Node.js runs a timer with a longer delay after 1 ms. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

export function validateTimeout(name: string, value: number): number {
  if (typeof value !== "number" || !(value > 0 && value <= MAX_TIMEOUT_MS)) {
    throw new InvalidRequestError(`option ${name} is ${String(value)}, expected a number above 0 and up to ${MAX_TIMEOUT_MS}`);
  }
  return value;
}

export function resolveSettings(endpoints: Endpoints, options: ClientOptions): Settings {
  const names = Object.keys(endpoints.regions).sort();
  const regions = [options.region ?? (names.length === 1 ? names.join() : ""), ...(options.failoverRegions ?? [])] as const;
  for (const [index, region] of regions.entries()) {
    const option = index === 0 ? "region" : `failoverRegions[${index - 1}]`;
    if (!names.includes(region)) {
      throw new InvalidRequestError(`option ${option} is ${JSON.stringify(region)}, expected one of ${names.join(", ")}`);
    }
    if (regions.indexOf(region) < index) {
      throw new InvalidRequestError(`option ${option} repeats ${JSON.stringify(region)}, expected each region once`);
    }
  }
  return {
    regions,
    timeoutMs: validateTimeout("timeoutMs", options.timeoutMs ?? 10_000),
    attemptTimeoutMs: validateTimeout("attemptTimeoutMs", options.attemptTimeoutMs ?? 2000),
    silenceTimeoutMs: validateTimeout("silenceTimeoutMs", options.silenceTimeoutMs ?? 200),
    failoverTimeoutMs: validateTimeout("failoverTimeoutMs", options.failoverTimeoutMs ?? 1000),
  };
}
