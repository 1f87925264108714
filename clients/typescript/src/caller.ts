import { fromBinary, toBinary, type DescMessage, type DescMethod, type Message } from "@bufbuild/protobuf";
import { status } from "@grpc/grpc-js";
import { AttemptError, drawBackoff } from "./attempt-error.js";
import type { UnaryResponse } from "./channel.js";
import { Deadline } from "./deadline.js";
import { copyMessage, encodeRequest } from "./encoding.js";
import { ConflictError, InvalidRequestError, RecordError, RefusedError, UnavailableError, UnknownOutcomeError, type EscrowError } from "./errors.js";
import type { Failover } from "./failover.js";
import { Consistency, Durability, ErrorCause, Ledger, OperationSchema, Status } from "./generated/escrowdb/v1/ledger_pb.js";
import type { Account, GetAccountRequest, GetPaymentRequest, Operation, Payment, Result, WriteResponse } from "./generated/escrowdb/v1/ledger_pb.js";
import { mintFollowUpId, mintId } from "./ids.js";
import type { Node } from "./node.js";
import { validateTimeout, type CallOptions, type Settings } from "./options.js";
import { Recorder } from "./record.js";
import type { Region } from "./region.js";
import { hasOnlyFormat1, mergeTokens, TokenSet } from "./tokens.js";

const MAX_BACKOFF_MS = 250;
const MAX_LONG_BACKOFF_MS = 1000;
const HINT_FENCE_HEADER = "hint-fence";

const { method: methods } = Ledger;
/** The node works on these until the call's deadline. */
const LONG_METHODS: DescMethod[] = [methods.getAudit, methods.replayWrites];
/** These change something and have no ID, so an error after an earlier attempt does not rule out an execution. */
const UNARY_WRITE_METHODS: DescMethod[] = [methods.setPlacementHint, methods.replayWrites, methods.applyConfiguration];

export type OperationName = Exclude<Operation["request"]["case"], undefined>;

/** The fields of a write that the client itself reads. */
interface WriteFields {
  id?: string | undefined;
  holdId?: string | undefined;
  paymentId?: string | undefined;
  durability?: Durability | undefined;
  matchAnyRegion?: boolean | undefined;
}

/** The region of a unary call: a fixed one, or else the current one. It is set to the one that has answered. */
export interface RegionPin {
  region?: Region;
}

/** The state of one call across its attempts. */
class Call extends Deadline {
  /** The ID of a write, and otherwise undefined. */
  writeId: string | undefined;
  /** The account whose shard executes an operation. */
  accountId = "";
  /** A node of the previous release would ignore `matchAnyRegion` or the operation's own token, and give a wrong answer. */
  needsVersion6 = false;
  hasRequestedLocalOutcome = false;
  failureCount = 0;
  lastFailure: AttemptError | undefined;

  newNoAnswerError(message: string, cause?: unknown): EscrowError {
    const options = { cause, details: this.lastFailure?.details };
    return this.writeId === undefined ? new UnavailableError(`no answer: ${message}`, options) : new UnknownOutcomeError(this.writeId, message, options);
  }

  newExpiryError(): EscrowError {
    const cause = this.expiry?.cause;
    const lastError = this.lastFailure ? ` (last error: ${this.lastFailure.toString()})` : "";
    return this.newNoAnswerError((cause instanceof Error ? cause.message : String(cause)) + lastError, cause);
  }
}

function encodeOperation(name: OperationName, request: object): Uint8Array {
  return encodeRequest(OperationSchema, { request: { case: name, value: request } });
}

function getAccountId(request: object): string {
  const { accountId, legs, id } = request as { accountId?: string; legs?: { from?: string }[]; id?: string };
  return accountId ?? legs?.[0]?.from ?? id ?? "";
}

/** Runs calls to their outcome, by the rules of docs/clients.md. */
export class Caller {
  readonly token = new TokenSet();
  readonly #closing = new AbortController();

  constructor(
    private readonly settings: Settings,
    private readonly failover: Failover,
    private readonly recorder: Recorder | undefined,
  ) {}

  async close(): Promise<void> {
    this.#closing.abort(new Error("the client is closed"));
    this.failover.close();
    await this.recorder?.lastWrite;
  }

  executeWrite(name: OperationName, fields: WriteFields, options: CallOptions): Promise<WriteResponse> {
    return this.#runCall(options, async (call) => {
      // The caller may change its object during a wait.
      const request: WriteFields = copyMessage(OperationSchema.field[name].message as DescMessage, fields);
      if (request.id === "" || (request.id === undefined && name === "createAccount")) {
        throw new InvalidRequestError(`id is empty, expected <region>.<name>${name === "createAccount" ? "" : "; omit the field for a new ID"}`);
      }
      const relatedId = request.holdId ?? request.paymentId;
      let id = request.id ?? (relatedId && mintFollowUpId(relatedId));
      if (!id && !this.failover.canMintId) await this.#waitUntilIdCanBeMinted(call);
      call.writeId = id ||= mintId(this.failover.current.regionName);
      call.accountId = getAccountId(request);
      call.needsVersion6 = request.matchAnyRegion === true;
      const needsTwoRegions = request.durability === Durability.two_regions;
      const response = await this.#sendWrite(call, encodeOperation(name, { ...request, id }), needsTwoRegions);
      try {
        this.#adoptToken(response, response.status === Status.confirmed, options.consistencyToken);
      } catch (cause) {
        throw call.newNoAnswerError("the response has an unreadable token", cause);
      }
      if (response.status === Status.refused) throw new RefusedError(response);
      return response;
    });
  }

  executeRead(name: "getAccount" | "getPayment", request: object, options: CallOptions): Promise<Account | Payment> {
    return this.#runCall(options, async (call) => {
      const body = encodeOperation(name, request);
      call.accountId = getAccountId(request);
      const { consistencyToken } = options;
      call.needsVersion6 =
        !this.failover.current.hasVersion6 &&
        ((request as Partial<GetPaymentRequest>).matchAnyRegion === true || hasOnlyFormat1(consistencyToken ?? this.token.formatSummary()));
      const isSession = (request as Partial<GetAccountRequest>).consistency === Consistency.session;
      const outcome = await this.#retryAttempts<Result>(call, {}, (node, done) => {
        const token = consistencyToken ?? (isSession ? this.token.formatAll() : this.token.formatSummary());
        return node.startOperation({ body, token, isRead: true, deadline: call.time, done });
      });
      if (outcome instanceof AttemptError) throw this.#convertReadFailure(call, outcome, options);
      const { response } = outcome;
      if (response.case !== "account" && response.case !== "payment") throw call.newNoAnswerError("the result has no response");
      // The token of a refusal can name a timestamp that this region lacks, although a read has nothing to wait for.
      const isCovered = response.case === "account" ? consistencyToken === undefined : response.value.status === Status.confirmed;
      this.#adoptToken(response.value, isCovered, consistencyToken);
      return response.value;
    });
  }

  callUnary(method: DescMethod, request: object, options: CallOptions, pin: RegionPin): Promise<Message> {
    return this.#runCall(options, async (call) => {
      const body = encodeRequest(method.input, request);
      const token = options.consistencyToken === undefined ? this.token.formatSummary() : mergeTokens(options.consistencyToken);
      const headers: Record<string, string> = token === "" ? {} : { "consistency-token": token };
      const outcome = await this.#retryAttempts<UnaryResponse>(call, pin, (node, done) => {
        const timeoutMs = Math.min(call.time - performance.now(), LONG_METHODS.includes(method) ? Infinity : this.settings.attemptTimeoutMs);
        if (method !== methods.setPlacementHint) return node.startUnaryCall({ method, body, headers }, timeoutMs, done);
        // A node answers a hint without a current fence with one, and does not post it. So a delayed attempt replaces no later hint.
        let cancel: () => void;
        const sendHint = (fence: string): void => {
          cancel = node.startUnaryCall({ method, body, headers: { ...headers, [HINT_FENCE_HEADER]: fence } }, timeoutMs, (result) => {
            const nextFence = result instanceof AttemptError ? undefined : result.trailer.get(HINT_FENCE_HEADER)[0];
            if (nextFence === undefined) done(result);
            else sendHint(nextFence.toString());
          });
        };
        sendHint("0");
        return () => cancel();
      });
      if (!(outcome instanceof AttemptError)) return outcome.message;
      const isRejectedChange = method === methods.applyConfiguration && outcome.code === status.FAILED_PRECONDITION;
      const error = isRejectedChange ? new ConflictError(outcome.message, { details: outcome.details }) : this.#convertReadFailure(call, outcome, options);
      throw UNARY_WRITE_METHODS.includes(method) && call.failureCount > 0 ? call.newNoAnswerError(outcome.toString()) : error;
    });
  }

  /** Waits for `delayMs`, or until the client or `signal` ends. */
  sleep(delayMs: number, signal: AbortSignal | undefined): Promise<void> {
    return this.#runCall({ signal }, (call) => call.sleep(delayMs));
  }

  async #runCall<Value>(options: CallOptions, run: (call: Call) => Promise<Value>): Promise<Value> {
    if (options.consistencyToken !== undefined) mergeTokens(options.consistencyToken);
    const timeoutMs = validateTimeout("timeoutMs", options.timeoutMs ?? this.settings.timeoutMs);
    const call = new Call(timeoutMs, options.signal ? [this.#closing.signal, options.signal] : [this.#closing.signal]);
    try {
      return await run(call);
    } finally {
      call.release();
    }
  }

  async #waitUntilIdCanBeMinted(call: Call): Promise<void> {
    while (!this.failover.canMintId && !call.expiry) await call.waitFor(this.failover.waitForChange);
  }

  /** Returns a confirmation or a refusal that is in the record. Every attempt sends `body`, so the ID cannot change. */
  async #sendWrite(call: Call, body: Uint8Array, needsTwoRegions: boolean): Promise<WriteResponse> {
    const recordedRequest = this.recorder && Recorder.formatRequest(body);
    if (recordedRequest !== undefined) {
      const cause = await this.#writeRecordLine(call, recordedRequest, null);
      if (cause) throw new RecordError(`cannot write the record: ${cause.message}`, { cause });
    }
    const needsLocalOutcome = needsTwoRegions && recordedRequest !== undefined;
    let hasStartedAttempt = false;
    const outcome = await this.#retryAttempts<Result>(call, {}, (node, done) => {
      const handleOutcome = (result: Result | AttemptError): void => {
        done(result);
        if (needsLocalOutcome && result instanceof AttemptError && result.details?.cause === ErrorCause.not_replicated) this.#recordLocalOutcome(call, body);
      };
      hasStartedAttempt = true;
      return node.startOperation({ body, token: "", isRead: false, deadline: call.time, done: handleOutcome });
    }).catch((expiryError: unknown) => {
      // The call can end before the node reports not_replicated. A cluster of one region rejects the write as invalid, so the repeat must not execute it.
      const hasSecondRegion = this.failover.home.hasSecondRegion || this.failover.current.hasSecondRegion;
      if (needsLocalOutcome && hasStartedAttempt && hasSecondRegion) this.#recordLocalOutcome(call, body);
      throw expiryError;
    });
    if (outcome instanceof AttemptError) {
      const mayBeExecuted = outcome.code === status.FAILED_PRECONDITION || (outcome.isUnauthorized && call.failureCount > 0);
      const error = mayBeExecuted ? undefined : outcome.toFinalError();
      if (error && recordedRequest !== undefined) await this.#writeRecordLine(call, recordedRequest, outcome);
      throw error ?? call.newNoAnswerError(outcome.toString());
    }
    const response = outcome.response.case === "write" ? outcome.response.value : undefined;
    if (response?.status !== Status.confirmed && response?.status !== Status.refused) throw call.newNoAnswerError("the result has no status");
    if (needsTwoRegions && response.replicatedRegions.length < 2) throw call.newNoAnswerError("the node has ignored the durability two_regions");
    const cause = recordedRequest === undefined ? undefined : await this.#writeRecordLine(call, recordedRequest, response);
    if (cause) throw call.newNoAnswerError(`cannot write the record: ${cause.message}`, cause);
    return response;
  }

  /** Returns the stream's error, or undefined. Throws at the call's expiry. */
  async #writeRecordLine(call: Call, request: string, answer: WriteResponse | AttemptError | null): Promise<Error | undefined> {
    const written = await call.waitFor<{ error: Error | undefined }>((resolve) => {
      void this.recorder?.writeLine(request, answer).then((error) => resolve({ error }));
      return undefined;
    });
    if (!written) throw call.newExpiryError();
    return written.error;
  }

  /** Later payments can spend the credits of a write that no second region has, and their replay then needs its answer. */
  #recordLocalOutcome(call: Call, body: Uint8Array): void {
    if (call.hasRequestedLocalOutcome || this.#closing.signal.aborted) return;
    call.hasRequestedLocalOutcome = true;
    const operation = fromBinary(OperationSchema, body);
    (operation.request.value as WriteFields).durability = Durability.one_region;
    this.#runCall({}, (repeat) => this.#sendWrite(repeat, toBinary(OperationSchema, operation), false)).catch(() => (call.hasRequestedLocalOutcome = false));
  }

  /** Returns the answer or the final failure of an attempt. Throws at the call's expiry. */
  async #retryAttempts<Answer>(
    call: Call,
    pin: RegionPin,
    startAttempt: (node: Node, done: (outcome: Answer | AttemptError) => void) => () => void,
  ): Promise<Answer | AttemptError> {
    for (let previous: Node | undefined; ; ) {
      const region = pin.region ?? this.failover.current;
      if (call.expiry) {
        call.lastFailure ??= region.explainDelay();
        throw call.newExpiryError();
      }
      const node = call.needsVersion6 && !region.hasVersion6 ? undefined : region.selectNode(call.accountId, previous);
      const outcome = node ? await call.waitFor<Answer | AttemptError>((done) => startAttempt(node, done)) : region.findRejection();
      if (outcome === undefined) {
        await call.waitFor(this.failover.waitForChange);
        continue;
      }
      if (!(outcome instanceof AttemptError)) {
        pin.region = region;
        return outcome;
      }
      call.lastFailure = outcome;
      if (!outcome.isRetryable) return outcome;
      call.failureCount++;
      if (outcome.needsLongBackoff) {
        previous = undefined; // Another node would only forward the call to the same leader.
        await call.sleep(Math.max(outcome.retryDelayMs, drawBackoff(call.failureCount, MAX_LONG_BACKOFF_MS)));
      } else {
        previous = node;
        this.failover.reportFailure(region);
        if (call.failureCount > 1) await call.sleep(drawBackoff(call.failureCount - 1, MAX_BACKOFF_MS));
      }
    }
  }

  /** Merges the token of `response` into the client's if `isCovered`, and the call's own token into the response. */
  #adoptToken(response: { consistencyToken?: string | undefined }, isCovered: boolean, callToken: string | undefined): void {
    if (response.consistencyToken === undefined) return;
    if (isCovered) this.token.addToken(response.consistencyToken);
    if (callToken) response.consistencyToken = mergeTokens(callToken, response.consistencyToken);
  }

  /** Also removes what a node has rejected from the client's token, so that only the calls in flight fail too. */
  #convertReadFailure(call: Call, failure: AttemptError, options: CallOptions): EscrowError {
    if (failure.details?.rejectedToken && options.consistencyToken === undefined) {
      this.token.replaceRejected(failure.details.rejectedToken, failure.details.replacementToken);
    }
    return failure.toFinalError() ?? call.newNoAnswerError(failure.toString());
  }
}
