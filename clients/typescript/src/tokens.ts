import { crc32 } from "node:zlib";
import { InvalidRequestError } from "./errors.js";

const ELEMENT_PATTERN = /^(v2\.c[0-9a-f]{8}\.r(\d+)(?:\.h(\d+))?(?:\.e(\d+))?)(\.n(\d+)\.s(\d+)(?:\.p(?:(\d+)|all))?)?\.t([0-9a-f]{16})(\.a[0-9a-f]{16})?$/;
const MAX_HISTORY_ID = 2 ** 50;
/** The limits on the elements that name a shard: in a token for the application, and in a client's own. A request may have 128. */
const COMPACT_SHARD_ELEMENT_COUNT = 8;
const MAX_SHARD_ELEMENT_COUNT = 64;
const MAX_ORIGIN_COUNT = 64;

/** One element of a consistency token (docs/consistency.md). One of format 1 is its own key and origin, so it is never merged. */
interface Element {
  readonly text: string;
  /** The cluster, region, history and restore. */
  readonly origin: string;
  /** The origin and the shards. */
  readonly key: string;
  readonly timestamp: string;
}

function parseToken(token: string): Element[] {
  if (typeof token !== "string") throw new InvalidRequestError(`consistency token has the type ${typeof token}, expected a string`);
  return token
    .split(/[~,]/)
    .map((text) => text.trim())
    .filter((text) => text !== "")
    .map((text) => {
      const element = parsePosition(text) ?? parseVector(text);
      if (element) return element;
      // A node would reject every read with it, and name nothing to remove.
      throw new InvalidRequestError(`consistency token has the malformed element ${JSON.stringify(text.slice(0, 200))}`);
    });
}

function parsePosition(text: string): Element | undefined {
  const [, origin, region, historyId = 0, restoreCount = 0, shards = "", shardCount, shard, payeeShard = 0, timestamp = "", arrivalCount] =
    ELEMENT_PATTERN.exec(text) ?? [];
  const hasValidShards = shards === "" ? !arrivalCount : Number(shardCount) <= 0xffff && Math.max(Number(shard), Number(payeeShard)) < Number(shardCount);
  const hasValidOrigin = Math.max(Number(region), Number(restoreCount)) <= 0xff && Number(historyId) <= MAX_HISTORY_ID;
  return origin !== undefined && hasValidOrigin && hasValidShards ? { text, origin, key: origin + shards, timestamp } : undefined;
}

/** Format 1 is the base64 of a version byte, a 16-bit mask, 8 bytes for each of its bits, and a CRC-32, all little-endian. */
function parseVector(text: string): Element | undefined {
  const data = Buffer.from(text, "base64url");
  if (data.toString("base64url") !== text || data.length < 3 || data[0] !== 1) return undefined;
  const size = 3 + 8 * data.readUInt16LE(1).toString(2).replaceAll("0", "").length;
  return data.length === size + 4 && data.readUInt32LE(size) === crc32(data.subarray(0, size)) ? { text, origin: text, key: text, timestamp: "" } : undefined;
}

/** Reports whether `token` has elements, and none of format 2, which would prove cluster version 6. */
export function hasOnlyFormat1(token: string): boolean {
  return token !== "" && !token.includes(".");
}

function widenToRegion(element: Element): Element {
  const { origin, timestamp } = element;
  return timestamp === "" ? element : { text: `${origin}.t${timestamp}`, origin, key: origin, timestamp };
}

/** The merge of consistency tokens. */
export class TokenSet {
  readonly #regionElements = new Map<string, Element>();
  readonly #shardElements = new Map<string, Element>();
  /** Covers everything, with one element for each origin. */
  readonly #summary = new Map<string, Element>();

  constructor(private readonly maxShardElementCount = MAX_SHARD_ELEMENT_COUNT) {}

  addToken(token: string): void {
    for (const element of parseToken(token)) this.#addElement(element);
  }

  /** Is `addToken` for a token of unknown source, which must not make the set exceed what a request may have. */
  addApplicationToken(token: string): void {
    const origins = new Set([...this.#summary.keys(), ...parseToken(token).map((element) => element.origin)]);
    if (origins.size > Math.max(MAX_ORIGIN_COUNT, this.#summary.size)) {
      throw new InvalidRequestError(`consistency token would give the client's ${origins.size} regions and restores, the limit is ${MAX_ORIGIN_COUNT}`);
    }
    this.addToken(token);
  }

  /** Removes the origins that a node has rejected, and adds what `replacement` has instead. */
  replaceRejected(rejected: string, replacement: string): void {
    const origins = new Set(parseToken(rejected).map((element) => element.origin));
    for (const elements of [this.#regionElements, this.#shardElements, this.#summary]) {
      for (const element of elements.values()) {
        if (origins.has(element.origin)) elements.delete(element.key);
      }
    }
    // The other elements of the replacement are this set's own, but may be widened.
    for (const element of parseToken(replacement)) {
      if (!covers(this.#summary, element)) this.#addElement(element);
    }
  }

  /** Returns the token with its shards, for which a session read waits less. The newest element is first, so that a truncation keeps it. */
  formatAll(): string {
    const elements = [...this.#regionElements.values(), ...this.#shardElements.values()];
    return formatElements(elements.sort((first, second) => Number(first.timestamp < second.timestamp) - Number(first.timestamp > second.timestamp)));
  }

  /** Returns the shortest token that covers everything, for a linearizable read. */
  formatSummary(): string {
    return formatElements([...this.#summary.values()]);
  }

  #addElement(element: Element): void {
    if (covers(this.#regionElements, element)) return;
    raiseElement(this.#summary, widenToRegion(element));
    if (element.key === element.origin) {
      raiseElement(this.#regionElements, element);
      for (const other of this.#shardElements.values()) {
        if (covers(this.#regionElements, other)) this.#shardElements.delete(other.key);
      }
      return;
    }
    raiseElement(this.#shardElements, element);
    if (this.#shardElements.size > this.maxShardElementCount) {
      const oldest = [...this.#shardElements.values()].reduce((first, second) => (second.timestamp < first.timestamp ? second : first));
      this.#addElement(widenToRegion(oldest));
    }
  }
}

function covers(regionElements: Map<string, Element>, element: Element): boolean {
  const known = regionElements.get(element.origin);
  return known !== undefined && known.timestamp >= element.timestamp;
}

function raiseElement(elements: Map<string, Element>, element: Element): void {
  if (element.text > (elements.get(element.key)?.text ?? "")) elements.set(element.key, element);
}

function formatElements(elements: Element[]): string {
  return elements.map((element) => element.text).join("~");
}

/** Returns a short consistency token that covers the writes of all of `tokens`. */
export function mergeTokens(...tokens: string[]): string {
  const merged = new TokenSet(COMPACT_SHARD_ELEMENT_COUNT);
  for (const token of tokens) merged.addToken(token);
  return merged.formatAll();
}
