import { isIP } from "node:net";
import { create } from "@bufbuild/protobuf";
import { status, type ClientDuplexStream, type StatusObject } from "@grpc/grpc-js";
import { AttemptError, drawBackoff } from "./attempt-error.js";
import { Channel, type ChannelSettings, type UnaryRequest, type UnaryResponse } from "./channel.js";
import { getHost, type NodeEndpoint } from "./endpoints.js";
import { ResultBatchSchema, type ResultBatch } from "./generated/escrowdb/v1/ledger_pb.js";
import { MAX_REQUEST_TIMEOUT_MS, OperationQueue, RESULT_GRACE_MS, type Attempt } from "./operation-queue.js";
import type { Settings } from "./options.js";

const TICK_MS = 20;
/** How long a new stream counts as working before its first answer. A shorter time would add handshakes to a gateway's queue of them. */
const CONNECT_GRACE_MS = 1000;
/** How long a connection may give no answer, at its start or past the silence timeout, or a load balancer's may be not serving, before it is replaced. */
const CONNECT_TIMEOUT_MS = 3000;
/** A resolver asks up to three name servers twice, and waits 5 s for each. */
const LOOKUP_TIMEOUT_MS = 30_000;
const MAX_RECONNECT_DELAY_MS = 1000;
/** A measured round trip may include a stall. */
const MAX_ROUND_TRIP_MS = 500;
/** A node sends nothing unasked, so one that is not serving gets a probe this often. */
const RECOVERY_PROBE_INTERVAL_MS = 500;
const MAX_BATCH_INTERVAL_MS = 20;
/** On a gateway, a read waits up to this many batch intervals for a write with which it can share a message. */
const READ_INTERVAL_FACTOR = 3;
/** The messages that a gateway may get without an interval after a pause, as in timing.GatewayBurstSize. */
const GATEWAY_BURST_SIZE = 4;

/** What a node needs of its region. */
export interface NodeOwner extends ChannelSettings {
  readonly settings: Settings;
  /** Runs after each change of `isUsable`, `isResponsive` or `isConnecting`. */
  handleNodeChange(node: Node): void;
  /** Runs when the `settingsDigest` of the node's messages changes. */
  handleNewSettings(node: Node): void;
  canMoveWork(): boolean;
  /** Reports whether a status has named the node's address, which is then no load balancer's. */
  isDirect(node: Node): boolean;
}

interface UnaryAttempt {
  readonly dueTime: number;
  hasResponseBegun: boolean;
  readonly fail: (failure: AttemptError) => void;
}

/**
 * The client's state for one server process: its Execute stream, its pending attempts and its silence.
 *
 * A slow operation looks like a lost machine, so a node that sends nothing gets an empty batch, which a running one answers at once.
 * Silence is counted in ticks, so that a stall of this process does not make every node seem silent.
 */
export class Node {
  /** The node's last message. */
  advice: ResultBatch = create(ResultBatchSchema);
  /** Why the node takes no calls, or undefined. */
  failure: AttemptError | undefined;
  /** The shortest time in which a probe or an operation on this stream was answered. */
  #minRoundTripMs: number | undefined;

  readonly #notConnected: AttemptError;
  readonly #silent: AttemptError;
  readonly #timedOut: AttemptError;
  readonly #operations: OperationQueue;
  readonly #unaryAttempts = new Set<UnaryAttempt>();
  #connection: { channel: Channel; stream: ClientDuplexStream<Uint8Array, ResultBatch> } | undefined;
  #isSelected = false;
  #failureCount = 0;
  #silenceMs = 0;
  /** That of the sockets at the last tick during a unary response. */
  #receivedSize = 0;
  /** When the unanswered probe was sent. */
  #probeTime: number | undefined;
  /** Since when every message of this stream has had `notServing`. */
  #notServingTime: number | undefined;
  #lastSendTime = -Infinity;
  /** The start of the current batch interval. On a gateway, it precedes `#lastSendTime` by the unused part of a burst. */
  #intervalStartTime = -Infinity;
  /** When the scheduled message is due, or Infinity. */
  #sendDueTime = Infinity;
  #sendTimer: NodeJS.Timeout | undefined;
  #ticker: NodeJS.Timeout | undefined;
  #reconnectTimer: NodeJS.Timeout | undefined;
  #recoveryProbeTimer: NodeJS.Timeout | undefined;

  constructor(
    readonly endpoint: NodeEndpoint,
    private readonly owner: NodeOwner,
  ) {
    this.failure = this.#notConnected = new AttemptError(endpoint.name, status.UNAVAILABLE, "not connected yet");
    this.#silent = new AttemptError(endpoint.name, status.UNAVAILABLE, "no answer to a probe");
    this.#timedOut = new AttemptError(endpoint.name, status.DEADLINE_EXCEEDED, "no result within the attempt timeout");
    this.#operations = new OperationQueue(owner.settings.attemptTimeoutMs);
  }

  get isResponsive(): boolean {
    return this.failure === undefined;
  }

  get isUsable(): boolean {
    return this.isResponsive && !this.advice.notServing;
  }

  get isConnecting(): boolean {
    return this.failure === this.#notConnected;
  }

  get isSilent(): boolean {
    return this.failure === this.#silent;
  }

  get serialNumber(): string {
    return this.#connection?.channel.serialNumber ?? "";
  }

  /** Opens the stream, or closes it once the node's work has ended. */
  setSelected(isSelected: boolean): void {
    this.#isSelected = isSelected;
    if (isSelected && !this.#connection && !this.#reconnectTimer) {
      this.#connect();
    } else if (!isSelected && this.#isIdle() && (this.#connection ?? this.#reconnectTimer)) {
      this.close(this.#notConnected);
    }
  }

  /** Fails all attempts, and stops every timer. */
  close(failure: AttemptError): void {
    const connection = this.#connection;
    clearInterval(this.#ticker);
    clearTimeout(this.#sendTimer);
    this.#sendDueTime = Infinity;
    clearTimeout(this.#reconnectTimer);
    clearTimeout(this.#recoveryProbeTimer);
    this.#connection = this.#ticker = this.#reconnectTimer = this.#probeTime = this.#minRoundTripMs = this.#notServingTime = undefined;
    this.failure = failure;
    // Whatever code has ended the stream, the node may have executed the attempts.
    this.#failWork(new AttemptError(failure.nodeName, status.UNAVAILABLE, failure.message));
    connection?.stream.cancel();
    connection?.channel.close();
  }

  /** Replaces the connection after a back-off. */
  resetConnection(failure: AttemptError): void {
    this.close(failure);
    this.#reconnectTimer = setTimeout(
      () => {
        this.#reconnectTimer = undefined;
        this.setSelected(this.#isSelected);
      },
      drawBackoff(++this.#failureCount, MAX_RECONNECT_DELAY_MS),
    );
    this.owner.handleNodeChange(this);
  }

  /** Needs a responsive node. Returns the function that cancels the attempt. */
  startOperation(attempt: Attempt): () => void {
    const cancel = this.#operations.addAttempt(attempt);
    this.#scheduleSend();
    this.#startTicker();
    return cancel;
  }

  /** Needs a responsive node, which works on the request for at most `timeoutMs`. Returns the function that cancels the attempt. */
  startUnaryCall(request: UnaryRequest, timeoutMs: number, done: (outcome: UnaryResponse | AttemptError) => void): () => void {
    const requestTimeoutMs = Math.max(1, Math.floor(Math.min(timeoutMs, MAX_REQUEST_TIMEOUT_MS)));
    const finish = (outcome: UnaryResponse | AttemptError): void => {
      if (!this.#unaryAttempts.delete(attempt)) return;
      // Only the stream tells that the node is not serving.
      if (outcome instanceof AttemptError && outcome.code === status.UNAVAILABLE) this.#sendProbe();
      done(outcome);
    };
    const attempt: UnaryAttempt = {
      dueTime: performance.now() + requestTimeoutMs + RESULT_GRACE_MS,
      hasResponseBegun: false,
      fail: (failure) => {
        finish(failure);
        cancel?.();
      },
    };
    this.#unaryAttempts.add(attempt);
    const headers = { ...request.headers, "request-timeout": `${requestTimeoutMs}ms` };
    const cancel = this.#connection?.channel.startUnaryCall({ ...request, headers }, () => (attempt.hasResponseBegun = true), finish);
    this.#startTicker();
    return () => attempt.fail(this.#timedOut);
  }

  #sendProbe(): void {
    if (this.#connection && this.#probeTime === undefined) {
      this.#probeTime = performance.now();
      this.#connection.stream.write(new Uint8Array());
      this.#startTicker();
    }
  }

  #isIdle(): boolean {
    return this.#operations.isEmpty && this.#unaryAttempts.size === 0;
  }

  #connect(): void {
    const channel = new Channel(this.endpoint.name, this.endpoint.grpc, this.owner);
    const connection = (this.#connection = { channel, stream: channel.openStream() });
    connection.stream
      .on("data", (batch: ResultBatch) => {
        if (this.#connection === connection) this.#handleBatch(batch);
      })
      .on("error", () => undefined) // The status has the same content.
      .on("status", (result: StatusObject) => {
        // The results that precede the status are still to be emitted.
        setImmediate(() => {
          if (this.#connection === connection) this.resetConnection(AttemptError.fromStatus(this.endpoint.name, result));
        });
      });
    this.#silenceMs = 0;
    this.#sendProbe();
  }

  #handleBatch(batch: ResultBatch): void {
    const previous = this.advice;
    const hasChanged = !this.isResponsive || batch.notServing !== previous.notServing;
    [this.advice, this.failure, this.#silenceMs, this.#failureCount] = [batch, undefined, 0, 0];
    if (batch.results.length === 0 && this.#probeTime !== undefined) {
      const includesHandshake = this.#minRoundTripMs === undefined;
      this.#minRoundTripMs = Math.min(this.#minRoundTripMs ?? MAX_ROUND_TRIP_MS, performance.now() - this.#probeTime);
      this.#probeTime = undefined;
      if (includesHandshake) this.#sendProbe();
    }
    // The first probes may have waited behind the start of this process, and a node that answers its operations gets no others.
    const sendTime = batch.results[0] && this.#operations.getSendTime(Number(batch.results[0].tag));
    if (sendTime !== undefined && this.#minRoundTripMs !== undefined) this.#minRoundTripMs = Math.min(this.#minRoundTripMs, performance.now() - sendTime);
    for (const result of batch.results.splice(0)) {
      const error = result.response.case === "error" ? result.response.value : undefined;
      this.#operations.completeAttempt(Number(result.tag), error ? AttemptError.fromOperationError(this.endpoint.name, error) : result);
    }
    this.#scheduleSend();
    clearTimeout(this.#recoveryProbeTimer);
    if (batch.notServing) this.#recoveryProbeTimer = setTimeout(() => this.#sendProbe(), RECOVERY_PROBE_INTERVAL_MS);
    if (hasChanged) this.owner.handleNodeChange(this);
    if (previous.settingsDigest !== 0 && batch.settingsDigest !== previous.settingsDigest) this.owner.handleNewSettings(this);
    this.#notServingTime = batch.notServing ? (this.#notServingTime ?? performance.now()) : undefined;
    // A load balancer may have given this node all connections before its health check noticed the failure.
    if (this.#notServingTime !== undefined && performance.now() - this.#notServingTime >= CONNECT_TIMEOUT_MS && !this.owner.isDirect(this)) {
      this.resetConnection(new AttemptError(this.endpoint.name, status.UNAVAILABLE, "the node is not serving"));
    }
  }

  /** Waits for the end of this turn of the event loop, so that its calls share a message, and for the pace that the node asks for. */
  #scheduleSend(): void {
    if (!this.#operations.hasUnsent) return;
    const factor = this.endpoint.gateway === true && !this.#operations.hasUnsentWrite ? READ_INTERVAL_FACTOR : 1;
    const startTime = factor === 1 ? this.#intervalStartTime : this.#lastSendTime;
    const dueTime = startTime + Math.min((factor * this.advice.batchIntervalUs) / 1000, MAX_BATCH_INTERVAL_MS);
    if (dueTime >= this.#sendDueTime) return;
    clearTimeout(this.#sendTimer);
    const delayMs = dueTime - performance.now();
    this.#sendDueTime = delayMs > 0 ? dueTime : -Infinity;
    if (delayMs > 0) this.#sendTimer = setTimeout(this.#sendOperations, delayMs);
    else setImmediate(this.#sendOperations);
  }

  readonly #sendOperations = (): void => {
    const now = performance.now();
    this.#sendDueTime = Infinity;
    for (let batch; (batch = this.#operations.takeBatch(now)); ) {
      this.#connection?.stream.write(batch);
      this.#lastSendTime = now;
    }
    if (this.#lastSendTime !== now) return;
    const intervalMs = Math.min(this.advice.batchIntervalUs / 1000, MAX_BATCH_INTERVAL_MS);
    const maxCreditMs = this.endpoint.gateway === true ? (GATEWAY_BURST_SIZE - 1) * intervalMs : 0;
    this.#intervalStartTime = Math.min(now, Math.max(this.#intervalStartTime + intervalMs, now - maxCreditMs));
  };

  #startTicker(): void {
    this.#ticker ??= setInterval(() => this.#handleTick(), TICK_MS);
  }

  #handleTick(): void {
    const now = performance.now();
    this.#operations.failOverdue(now, this.#timedOut);
    this.#scheduleSend();
    let isReceiving = false;
    for (const attempt of this.#unaryAttempts) {
      if (attempt.hasResponseBegun) isReceiving = true;
      else if (attempt.dueTime <= now) attempt.fail(this.#timedOut);
    }
    if (!this.#isIdle() || this.#probeTime !== undefined) {
      this.#checkSilence(isReceiving);
      return;
    }
    clearInterval(this.#ticker);
    [this.#ticker, this.#silenceMs] = [undefined, 0];
    this.setSelected(this.#isSelected);
  }

  /** While `isReceiving` a unary response, the answer to a probe can queue behind it, so any byte ends the silence, and the node has as long as a new connection. */
  #checkSilence(isReceiving: boolean): void {
    const previousSize = this.#receivedSize;
    if (isReceiving) this.#receivedSize = this.#connection?.channel.sockets.getReceivedSize() ?? 0;
    this.#silenceMs = this.#receivedSize === previousSize ? this.#silenceMs + TICK_MS : 0;
    const { silenceTimeoutMs } = this.owner.settings;
    const isNew = this.#minRoundTripMs === undefined;
    const timeoutMs = isNew ? CONNECT_GRACE_MS : silenceTimeoutMs + 2 * (this.#minRoundTripMs ?? 0);
    const needsLookup = isNew && isIP(getHost(this.endpoint.grpc) ?? "") === 0;
    if (this.#silenceMs >= timeoutMs + CONNECT_TIMEOUT_MS + (needsLookup ? LOOKUP_TIMEOUT_MS : 0)) {
      this.resetConnection(this.#silent);
    } else if (this.#silenceMs < timeoutMs || isReceiving) {
      if (this.#silenceMs >= silenceTimeoutMs / 2) this.#sendProbe();
    } else if (this.isResponsive || this.isConnecting) {
      this.failure = this.#silent;
      this.owner.handleNodeChange(this);
    }
    if (this.isSilent && this.owner.canMoveWork()) this.#failWork(this.#silent);
  }

  #failWork(failure: AttemptError): void {
    this.#operations.failAll(failure);
    for (const attempt of this.#unaryAttempts) attempt.fail(failure);
  }
}
