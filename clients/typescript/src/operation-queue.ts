import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import type { AttemptError } from "./attempt-error.js";
import { MAX_REQUEST_SIZE } from "./encoding.js";
import { OperationBatchSchema, OperationSchema, type Result } from "./generated/escrowdb/v1/ledger_pb.js";

/** The limit on a stream's unanswered operations. Reads leave a part to writes, since they can wait for a cut-off region. */
const MAX_SENT_COUNT = 8192;
const MAX_SENT_READ_COUNT = (MAX_SENT_COUNT * 3) / 4;
/** How long after an attempt's timeout the client waits for the node to report it. */
export const RESULT_GRACE_MS = 1000;
export const MAX_REQUEST_TIMEOUT_MS = 60_000;

/** One attempt of an operation of the Execute stream. */
export interface Attempt {
  /** The encoded Operation, without a tag or a token. */
  readonly body: Uint8Array;
  readonly token: string;
  readonly isRead: boolean;
  /** The deadline of the call. */
  readonly deadline: number;
  readonly done: (outcome: Result | AttemptError) => void;
}

/** The operations of one node that are unsent or unanswered. */
export class OperationQueue {
  readonly #unsentWrites = new Set<Attempt>();
  readonly #unsentReads = new Set<Attempt>();
  /** By tag, in the order of sendTime. */
  readonly #sent = new Map<number, { attempt: Attempt; sendTime: number }>();
  #sentReadCount = 0;
  #lastTag = 0;

  constructor(private readonly attemptTimeoutMs: number) {}

  get hasUnsent(): boolean {
    return this.#unsentWrites.size + this.#unsentReads.size > 0;
  }

  get hasUnsentWrite(): boolean {
    return this.#unsentWrites.size > 0;
  }

  get isEmpty(): boolean {
    return !this.hasUnsent && this.#sent.size === 0;
  }

  /** Returns the function that withdraws the attempt if it is still unsent. */
  addAttempt(attempt: Attempt): () => void {
    const unsent = attempt.isRead ? this.#unsentReads : this.#unsentWrites;
    unsent.add(attempt);
    return () => unsent.delete(attempt);
  }

  /** Returns an encoded OperationBatch of the unsent attempts that fit, or undefined if there are none. */
  takeBatch(now: number): Uint8Array | undefined {
    const { operations, separateTokens, timeoutMs } = OperationBatchSchema.field;
    const { tag, consistencyToken } = OperationSchema.field;
    const writer = new BinaryWriter();
    let size = 0;
    let latestDeadline = 0;
    for (const unsent of [this.#unsentWrites, this.#unsentReads]) {
      for (const attempt of unsent) {
        if (size >= MAX_REQUEST_SIZE || this.#sent.size >= MAX_SENT_COUNT || (attempt.isRead && this.#sentReadCount >= MAX_SENT_READ_COUNT)) break;
        unsent.delete(attempt);
        this.#lastTag = (this.#lastTag + 1) >>> 0;
        this.#sent.set(this.#lastTag, { attempt, sendTime: now });
        this.#sentReadCount += Number(attempt.isRead);
        writer.tag(operations.number, WireType.LengthDelimited).fork().raw(attempt.body).tag(tag.number, WireType.Varint).uint32(this.#lastTag);
        if (attempt.token !== "") writer.tag(consistencyToken.number, WireType.LengthDelimited).string(attempt.token);
        writer.join();
        size += attempt.body.length + attempt.token.length;
        latestDeadline = Math.max(latestDeadline, attempt.deadline);
      }
    }
    if (size === 0) return undefined;
    // A batch has one timeout, and the calls enforce their earlier deadlines themselves. 0 would select the node's default.
    const timeout = Math.max(1, Math.floor(Math.min(latestDeadline - now, this.attemptTimeoutMs, MAX_REQUEST_TIMEOUT_MS)));
    return writer.tag(timeoutMs.number, WireType.Varint).uint32(timeout).tag(separateTokens.number, WireType.Varint).bool(true).finish();
  }

  /** Returns undefined for an attempt that has ended. */
  getSendTime(tag: number): number | undefined {
    return this.#sent.get(tag)?.sendTime;
  }

  /** Ignores the late result of an attempt that has ended. */
  completeAttempt(tag: number, outcome: Result | AttemptError): void {
    const attempt = this.#sent.get(tag)?.attempt;
    if (attempt === undefined) return;
    this.#sent.delete(tag);
    this.#sentReadCount -= Number(attempt.isRead);
    attempt.done(outcome);
  }

  failOverdue(now: number, failure: AttemptError): void {
    for (const [tag, { sendTime }] of this.#sent) {
      if (sendTime + this.attemptTimeoutMs + RESULT_GRACE_MS > now) return;
      this.completeAttempt(tag, failure);
    }
  }

  failAll(failure: AttemptError): void {
    this.failOverdue(Infinity, failure);
    for (const unsent of [this.#unsentWrites, this.#unsentReads]) {
      for (const attempt of unsent) attempt.done(failure);
      unsent.clear();
    }
  }
}
