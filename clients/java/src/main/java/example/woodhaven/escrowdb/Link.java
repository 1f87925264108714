package example.woodhaven.escrowdb;

import com.google.protobuf.Message;
import example.woodhaven.escrowdb.v1.GetStatusRequest;
import example.woodhaven.escrowdb.v1.NodeStatus;
import example.woodhaven.escrowdb.v1.Operation;
import example.woodhaven.escrowdb.v1.OperationBatch;
import example.woodhaven.escrowdb.v1.Result;
import example.woodhaven.escrowdb.v1.ResultBatch;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * One connection with its Execute stream. Only the client's event loop uses it.
 *
 * <p>A slow operation looks the same as a paused process or a lost machine, so a silent node gets a probe, an empty batch, which a running
 * node answers at once. Without an answer, the calls move to another link. The stream stays open, and its next message makes the link
 * responsive again. Only messages of the stream count, since a proxy answers pings itself, and may send unary calls to other nodes.
 */
final class Link extends ClientCall.Listener<ResultBatch> {
  /** How much longer than the node the client waits for an attempt. */
  static final long ANSWER_MARGIN_MILLIS = 1000;
  private static final long SILENCE_TIMEOUT_MILLIS = 200;
  private static final long STATUS_INTERVAL_MILLIS = 250;
  private static final long MAX_PACE_MICROS = 20_000;
  /** A read waits up to this many paces for a write with which it can share a packet. */
  private static final int READ_PACE_FACTOR = 3;
  /** The messages that a gateway may get without a pace after a pause, as in timing.GatewayBurstSize. */
  private static final int GATEWAY_BURST_SIZE = 4;
  private static final int MAX_BATCH_COUNT = 1024;
  private static final int MAX_BATCH_SIZE = 1 << 20;
  /** Leaves most of the node's limit on a stream's operations to writes and probes, since a read can wait for a cut-off region. */
  private static final int MAX_SENT_READ_COUNT = 6144;

  final Node node;
  final Region region;
  final ManagedChannel channel;
  final Set<UnaryAttempt> unaryAttempts = new LinkedHashSet<>();
  /** The last message of the stream, without its results. */
  ResultBatch advice = ResultBatch.getDefaultInstance();
  /** Null until the first answer. */
  NodeStatus status;
  private final Dispatcher dispatcher;
  private final RevokingTrustManager trustManager;
  private final ClientCall<OperationBatch, ResultBatch> stream;
  /** In the order of sending. */
  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
  private List<Call<?>> unsent = new ArrayList<>();
  /** The unsent reads, of which a flush takes as many as MAX_SENT_READ_COUNT allows. */
  private final Queue<Call<?>> deferredReads = new ArrayDeque<>();
  private int sentReadCount;
  private Future<?> flushTimer;
  private long flushDueNanos;
  private long flushTimeNanos = System.nanoTime();
  /** The unused part of a burst at flushTimeNanos, by which the next write may precede the pace. */
  private long burstCreditNanos;
  private long nextTag;
  private int answeredProbeCount;
  private boolean isProbing;
  private long probeTimeNanos;
  private long minRoundTripMillis;
  private long silenceMillis;
  private boolean isResponsive;
  private boolean isStatusStale = true;
  private boolean isFetchingStatus;
  private long statusDueMillis;
  private long healthyTimeMillis;
  private boolean isClosed;

  private record Attempt(Call<?> call, long sendTimeNanos, long dueTimeMillis) {}

  Link(Dispatcher dispatcher, Region region, Node node) {
    this.dispatcher = dispatcher;
    this.region = region;
    this.node = node;
    healthyTimeMillis = getTimeMillis();
    trustManager = dispatcher.channels.createTrustManager();
    channel = dispatcher.channels.createChannel(node.address, trustManager);
    stream = channel.newCall(Methods.EXECUTE, CallOptions.DEFAULT);
  }

  void openStream() {
    Metadata headers = createHeaders();
    headers.put(ChannelFactory.getHeaderKey("accept-pace"), "true");
    headers.put(ChannelFactory.getHeaderKey("accept-not-serving"), "true");
    stream.start(this, headers);
    stream.request(Integer.MAX_VALUE);
    sendProbe();
  }

  Metadata createHeaders() {
    return dispatcher.channels.createHeaders(region.name);
  }

  long getTimeMillis() {
    return dispatcher.timeMillis;
  }

  boolean isResponsive() {
    return isResponsive;
  }

  boolean isHealthy() {
    return isResponsive && !advice.getNotServing() && (status == null || status.getReady() || status.getServing());
  }

  /** Returns the time since the link was last healthy, or was opened. */
  long getUnhealthyMillis() {
    return isHealthy() ? 0 : getTimeMillis() - healthyTimeMillis;
  }

  boolean hasAnswered() {
    return answeredProbeCount > 0;
  }

  boolean isIdle() {
    return attempts.isEmpty() && unsent.isEmpty() && deferredReads.isEmpty() && unaryAttempts.isEmpty();
  }

  void markStatusStale() {
    isStatusStale = true;
  }

  void resetSilence() {
    silenceMillis = 0;
  }

  void sendProbe() {
    if (!isProbing) {
      isProbing = true;
      probeTimeNanos = System.nanoTime();
      stream.sendMessage(OperationBatch.getDefaultInstance());
    }
  }

  void startAttempt(Call<?> call) {
    if (!Methods.isOperation(call.request)) {
      startUnaryAttempt(new UnaryAttempt(this, call, dispatcher.selectToken(call),
          response -> dispatcher.handleResponse(call, this, response), failure -> dispatcher.handleFailure(call, this, failure)));
      return;
    }
    (call.isWrite ? unsent : deferredReads).add(call);
    scheduleFlush(call.isWrite);
  }

  private void scheduleFlush(boolean isWrite) {
    if (!isWrite && (deferredReads.isEmpty() || sentReadCount >= MAX_SENT_READ_COUNT)) {
      return;
    }
    long paceMicros = (isWrite || !node.isGateway ? 1L : READ_PACE_FACTOR) * Integer.toUnsignedLong(advice.getBatchIntervalUs());
    long dueNanos = flushTimeNanos + TimeUnit.MICROSECONDS.toNanos(Math.min(paceMicros, MAX_PACE_MICROS)) - (isWrite ? burstCreditNanos : 0);
    if (flushTimer == null || dueNanos - flushDueNanos < 0) {
      if (flushTimer != null) {
        flushTimer.cancel(false);
      }
      flushDueNanos = dueNanos;
      flushTimer = dispatcher.channels.loop.schedule(this::flushOperations, dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  void startUnaryAttempt(UnaryAttempt attempt) {
    unaryAttempts.add(attempt);
    attempt.sendRequest("0");
  }

  /** Sends a message per token, since a node of cluster version 5 may ignore an operation's own. gRPC writes them together. */
  private void flushOperations() {
    flushTimer = null;
    long nowNanos = System.nanoTime();
    long paceNanos = TimeUnit.MICROSECONDS.toNanos(Math.min(Integer.toUnsignedLong(advice.getBatchIntervalUs()), MAX_PACE_MICROS));
    long maxCreditNanos = node.isGateway ? (GATEWAY_BURST_SIZE - 1) * paceNanos : 0;
    burstCreditNanos = Math.max(0, Math.min(burstCreditNanos + (nowNanos - flushTimeNanos) - paceNanos, maxCreditNanos));
    flushTimeNanos = nowNanos;
    for (int readCount = sentReadCount; readCount < MAX_SENT_READ_COUNT && !deferredReads.isEmpty();) {
      readCount += deferredReads.element().hasEnded() ? 0 : 1;
      unsent.add(deferredReads.remove());
    }
    Map<String, List<Call<?>>> callsByToken = new HashMap<>();
    for (Call<?> call : unsent) {
      if (!call.hasEnded()) {
        callsByToken.computeIfAbsent(dispatcher.selectToken(call), token -> new ArrayList<>()).add(call);
      }
    }
    unsent = new ArrayList<>();
    callsByToken.forEach(this::sendOperations);
  }

  private void sendOperations(String token, List<Call<?>> calls) {
    for (int index = 0; index < calls.size();) {
      OperationBatch.Builder batch = OperationBatch.newBuilder().setConsistencyToken(token).setSeparateTokens(true);
      for (int size = 0; index < calls.size() && size < MAX_BATCH_SIZE && batch.getOperationsCount() < MAX_BATCH_COUNT; index++) {
        Call<?> call = calls.get(index);
        Operation operation = Methods.wrapOperation(call.request).setTag(++nextTag).build();
        attempts.put(nextTag, new Attempt(call, flushTimeNanos, getTimeMillis() + Call.ATTEMPT_TIMEOUT_MILLIS + ANSWER_MARGIN_MILLIS));
        sentReadCount += call.isWrite ? 0 : 1;
        size += operation.getSerializedSize();
        batch.addOperations(operation).setTimeoutMs((int) Math.max(batch.getTimeoutMs(), Math.min(call.getRemainingMillis(), Call.ATTEMPT_TIMEOUT_MILLIS)));
      }
      stream.sendMessage(batch.build());
    }
  }

  @Override
  public void onMessage(ResultBatch batch) {
    if (isClosed) {
      return;
    }
    final boolean wasResponsive = isResponsive;
    isStatusStale |= batch.getSettingsDigest() != advice.getSettingsDigest() || batch.getNotServing() != advice.getNotServing();
    advice = batch.toBuilder().clearResults().build();
    isResponsive = true;
    resetSilence();
    if (batch.getResultsCount() == 0 && isProbing) {
      finishProbe();
    }
    for (Result result : batch.getResultsList()) {
      Attempt attempt = removeAttempt(result.getTag());
      if (attempt != null) {
        // The first probes may have waited behind the start of this process, and a node that answers its operations gets no others.
        minRoundTripMillis = Math.min(minRoundTripMillis, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - attempt.sendTimeNanos()));
        deliverResult(attempt.call(), result);
      }
    }
    if (!wasResponsive) {
      node.failure = null;
      markStatusStale();
      fetchStatusIfDue();
      dispatcher.dispatchWaitingCalls();
    }
  }

  /** Returns null for an attempt that has ended. */
  private Attempt removeAttempt(long tag) {
    Attempt attempt = attempts.remove(tag);
    if (attempt != null && !attempt.call().isWrite) {
      sentReadCount--;
      scheduleFlush(false);
    }
    return attempt;
  }

  private void finishProbe() {
    isProbing = false;
    long roundTripMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - probeTimeNanos);
    minRoundTripMillis = hasAnswered() ? Math.min(minRoundTripMillis, roundTripMillis) : roundTripMillis;
    if (++answeredProbeCount == 1) {
      sendProbe(); // The first round trip has included the handshakes.
    }
  }

  private void deliverResult(Call<?> call, Result result) {
    Message response = Methods.unwrapResult(result);
    if (result.hasError()) {
      dispatcher.handleFailure(call, this, new Failure(node.address, result.getError()));
    } else if (call.responsePrototype.getClass().isInstance(response)) {
      dispatcher.handleResponse(call, this, response);
    } else {
      dispatcher.handleFailure(call, this, Failure.fromMessage(node.address, "unexpected result " + result.getResponseCase()));
    }
  }

  @Override
  public void onClose(Status closeStatus, Metadata trailers) {
    closeLink(Failure.fromStatus(node.address, closeStatus, trailers));
  }

  /** Runs once per tick of the monitor. */
  void checkProgress() {
    if (trustManager.isRevoked() && hasAnswered()) {
      closeLink(Failure.fromMessage(node.address, "the node's certificate is revoked"));
      return;
    }
    healthyTimeMillis = isHealthy() ? getTimeMillis() : healthyTimeMillis;
    silenceMillis = isIdle() && !isProbing ? 0 : silenceMillis + Dispatcher.TICK_MILLIS;
    long timeoutMillis = SILENCE_TIMEOUT_MILLIS + 2 * minRoundTripMillis;
    if (silenceMillis > timeoutMillis / 2) {
      sendProbe();
    }
    if (silenceMillis > timeoutMillis) {
      isResponsive = false;
      if (!isIdle() && dispatcher.canMoveCalls(region)) {
        failAttempts(Failure.fromMessage(node.address, "silent for " + timeoutMillis + " ms"));
      }
    }
    expireAttempts();
    fetchStatusIfDue();
  }

  private void expireAttempts() {
    while (!attempts.isEmpty()) {
      Map.Entry<Long, Attempt> oldest = attempts.entrySet().iterator().next();
      if (oldest.getValue().dueTimeMillis() > getTimeMillis()) {
        break;
      }
      dispatcher.handleFailure(removeAttempt(oldest.getKey()).call(), this, Failure.fromMessage(node.address, "the attempt has timed out"));
    }
    for (UnaryAttempt attempt : List.copyOf(unaryAttempts)) {
      if ((attempt.call.hasEnded() || attempt.isOverdue()) && unaryAttempts.remove(attempt)) {
        attempt.abortRequest(Failure.fromMessage(node.address, "the attempt has timed out"));
      }
    }
  }

  private void fetchStatusIfDue() {
    if (!isResponsive || isFetchingStatus || getTimeMillis() < statusDueMillis || !isStatusStale && isHealthy() && region.getState(status).isEmpty()) {
      return;
    }
    // A node that is known to be unavailable is asked less often than one whose state is in doubt.
    statusDueMillis = getTimeMillis() + (isStatusStale ? 1 : 4) * STATUS_INTERVAL_MILLIS;
    isFetchingStatus = true;
    isStatusStale = false;
    if (advice.getNotServing()) {
      sendProbe(); // A node sends nothing unasked when it serves again.
    }
    Call.Settings settings = new Call.Settings(Duration.ofMillis(Call.ATTEMPT_TIMEOUT_MILLIS), "", null);
    Call<NodeStatus> call = new Call<>(GetStatusRequest.getDefaultInstance(), NodeStatus.getDefaultInstance(), settings, () -> region.name);
    startUnaryAttempt(new UnaryAttempt(this, call, "", response -> {
      isFetchingStatus = false;
      status = (NodeStatus) response;
      region.adoptStatus(status);
      dispatcher.dispatchWaitingCalls();
    }, failure -> {
      isFetchingStatus = false;
      markStatusStale();
      if (isResponsive) {
        sendProbe(); // Only the stream tells that the node is not serving.
      }
    }));
  }

  /** Closes the connection, and fails its attempts. */
  void closeLink(Failure failure) {
    if (!isClosed) {
      isClosed = true;
      isResponsive = false;
      region.removeLink(this, failure);
      failAttempts(failure);
      channel.shutdownNow();
    }
  }

  private void failAttempts(Failure failure) {
    final List<Call<?>> queued = unsent;
    queued.addAll(deferredReads);
    deferredReads.clear();
    sentReadCount = 0;
    final List<Attempt> sent = List.copyOf(attempts.values());
    final List<UnaryAttempt> unary = List.copyOf(unaryAttempts);
    unsent = new ArrayList<>();
    attempts.clear();
    unaryAttempts.clear();
    // Whatever code has ended the stream, the node may have executed these.
    Failure unknown = Failure.fromMessage(node.address, failure.error().getMessage());
    sent.forEach(attempt -> dispatcher.handleFailure(attempt.call(), this, unknown));
    unary.forEach(attempt -> attempt.abortRequest(unknown));
    queued.forEach(dispatcher::dispatchCall);
  }
}
