package example.woodhaven.escrowdb;

import com.google.common.util.concurrent.Futures;
import com.google.protobuf.Message;
import example.woodhaven.escrowdb.v1.Account;
import example.woodhaven.escrowdb.v1.Consistency;
import example.woodhaven.escrowdb.v1.ErrorCause;
import example.woodhaven.escrowdb.v1.ErrorDetails;
import example.woodhaven.escrowdb.v1.ListChangesResponse;
import example.woodhaven.escrowdb.v1.Status;
import example.woodhaven.escrowdb.v1.WriteResponse;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Takes each call of a client through its attempts to an outcome.
 *
 * <p>One event loop runs a client's sockets, timers and decisions, so they need no locks. The application's callbacks run on its executor.
 * A call is in at most one place at a time: the waiting set, the recorder, a link or a back-off timer. One that has ended meanwhile is
 * dropped when it leaves that place.
 */
final class Dispatcher {
  static final long TICK_MILLIS = 25;
  /** The limit of the JSON API, which is far above any valid operation. A larger one would end the stream for all calls. */
  private static final int MAX_OPERATION_SIZE = 256 << 10;
  private static final String TOKEN_FIELD = "consistency_token";
  private static final EventLoopGroup LOOPS =
      new NioEventLoopGroup(Runtime.getRuntime().availableProcessors(), new DefaultThreadFactory("escrowdb-io", true));

  final ChannelFactory channels;
  final Failover failover;
  final TokenSet tokens = new TokenSet();
  /** The monitor's time. It counts ticks, so that a pause of this process, as for garbage collection, makes no node look silent. */
  long timeMillis;
  /** A status has shown cluster version 6, which never falls. Until then, a node may ignore match_any_region, and execute a repeat again. */
  boolean hasVersion6;
  /** A status has shown a second region. The region count never falls. */
  boolean hasSecondRegion;
  private final EventLoop loop = LOOPS.next();
  private final Executor executor;
  private final int maxPendingCalls;
  private final Call.Settings defaultSettings;
  private final Recorder recorder;
  private final Future<?> monitor;
  private final Set<Call<?>> pendingCalls = new LinkedHashSet<>();
  /** The pending calls that no node can take. */
  private final Set<Call<?>> waitingCalls = new LinkedHashSet<>();
  private boolean isClosed;

  Dispatcher(Endpoints endpoints, ClientOptions options) {
    channels = new ChannelFactory(endpoints, loop);
    List<Region> regions = options.listRegions(endpoints).stream().map(name -> new Region(this, name, endpoints.createNodes(name))).toList();
    failover = new Failover(regions, options.failoverTimeout.toMillis());
    executor = options.executor;
    maxPendingCalls = options.maxPendingCalls;
    defaultSettings = new Call.Settings(options.timeout, null, null);
    recorder = options.record == null ? null : new Recorder(options.record);
    monitor = loop.scheduleWithFixedDelay(this::runMonitor, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** May be called on any thread. */
  <R extends Message> Call<R> submitCall(Message request, R responsePrototype, Call.Settings settings) {
    Call<R> call = new Call<>(request, responsePrototype, settings, () -> failover.getCurrent().name);
    loop.execute(() -> admitCall(call, maxPendingCalls));
    // Also a cancellation, orTimeout or complete ends the call.
    call.future.whenComplete((response, error) -> {
      if (!call.isFinished) {
        loop.execute(() -> {
          requestLocalOutcomeIfValid(call);
          finishCall(call);
        });
      }
    });
    return call;
  }

  /** May be called on any thread. */
  void closeClient() {
    Runnable closing = () -> {
      isClosed = true;
      monitor.cancel(false);
      List.copyOf(pendingCalls).forEach(call -> failCall(call, call.newNoAnswerException("the client is closed")));
      failover.regions.forEach(Region::closeLinks);
    };
    if (loop.inEventLoop()) {
      closing.run();
    } else {
      Futures.getUnchecked(loop.submit(closing));
    }
    if (recorder != null) {
      recorder.close();
    }
  }

  private void admitCall(Call<?> call, int maxPendingCount) {
    ErrorDetails noDetails = ErrorDetails.getDefaultInstance();
    int size = call.request.getSerializedSize();
    String malformedField = Methods.findMalformedText(call.request);
    if (isClosed) {
      failCall(call, call.newNoAnswerException("the client is closed"));
    } else if (pendingCalls.size() >= maxPendingCount) {
      failCall(call, new UnavailableException("the call was not sent, since maxPendingCalls is " + maxPendingCalls, noDetails));
    } else if (size > MAX_OPERATION_SIZE && Methods.isOperation(call.request)) {
      failCall(call, new InvalidRequestException("the request has " + size + " bytes, the limit is " + MAX_OPERATION_SIZE, noDetails));
    } else if (malformedField != null) {
      failCall(call, new InvalidRequestException(malformedField + " has half of a surrogate pair, expected well-formed text", noDetails));
    } else {
      pendingCalls.add(call);
      call.deadlineTimer = loop.schedule(() -> expireCall(call), call.getRemainingMillis(), TimeUnit.MILLISECONDS);
      dispatchCall(call);
    }
  }

  private void expireCall(Call<?> call) {
    requestLocalOutcomeIfValid(call); // The call can end before the node reports not_replicated.
    failCall(call, call.newNoAnswerException("timeout of " + call.settings.timeout().toMillis() + " ms" + failover.selectRegion(call).explainDelay()));
  }

  private void runMonitor() {
    timeMillis += TICK_MILLIS;
    failover.updateCurrent();
    failover.regions.forEach(Region::maintainLinks);
    dispatchWaitingCalls();
  }

  /** Reports whether any node can take the calls of a silent one in region. Otherwise they stay, since it may yet answer. */
  boolean canMoveCalls(Region region) {
    return region.hasResponsiveLink() || failover.getCurrent() != region;
  }

  void dispatchWaitingCalls() {
    if (!waitingCalls.isEmpty() && failover.regions.stream().anyMatch(region -> region.hasResponsiveLink() || region.findRejection().isPresent())) {
      List<Call<?>> calls = List.copyOf(waitingCalls);
      waitingCalls.clear();
      calls.forEach(this::dispatchCall);
    }
  }

  void dispatchCall(Call<?> call) {
    if (call.hasEnded()) {
      return;
    }
    Region region = failover.selectRegion(call);
    Link link = region.selectLink(call.request, call.lastLink);
    if (link == null || call.needsId() && !failover.canMintId()) {
      region.findRejection().ifPresentOrElse(rejection -> handleFailure(call, null, rejection), () -> waitingCalls.add(call));
      return;
    }
    if (!hasVersion6 && call.matchesAnyRegion()) {
      call.lastFailure = Failure.fromMessage(link.node.address, "match_any_region needs cluster version 6, which no node has reported");
      link.markStatusStale();
      waitingCalls.add(call);
      return;
    }
    if (call.isWrite) {
      call.assignId();
    }
    if (!call.isWrite || recorder == null || call.isRecorded) {
      call.hasStartedAttempt = true;
      link.startAttempt(call);
      return;
    }
    try {
      recordLine(call, null, error -> {
        call.isRecorded = error == null;
        if (call.isRecorded) {
          dispatchCall(call);
        } else {
          failCall(call, new RecordException(error));
        }
      });
    } catch (IllegalArgumentException e) {
      failCall(call, new InvalidRequestException(e.getMessage(), ErrorDetails.getDefaultInstance()));
    }
  }

  /** Returns the token for the next attempt of call. A write needs none, since the client merges the tokens itself. */
  String selectToken(Call<?> call) {
    if (call.isWrite || call.settings.token() != null) {
      return call.isWrite ? "" : call.settings.token();
    }
    return Methods.getText(call.request, "consistency").equals(Consistency.session.name()) ? tokens.formatToken() : tokens.formatSummary();
  }

  void handleResponse(Call<?> call, Link source, Message response) {
    if (call.hasEnded()) {
      return;
    }
    if (response instanceof ListChangesResponse page && page.getPartition().isEmpty() && !Methods.getText(call.request, "partition").isEmpty()) {
      failCall(call, call.newNoAnswerException(source.node.address + " ignored the partition, which needs cluster version 6"));
      return;
    }
    if (call.settings.pinnedRegion() != null) {
      call.settings.pinnedRegion().compareAndSet(null, source.region);
    }
    Message merged;
    try {
      merged = mergeResponseToken(call, response);
    } catch (InvalidRequestException e) {
      // Confirming a write without its token could give a stale read later.
      failCall(call, call.newNoAnswerException(source.node.address + " returned an unreadable " + e.getMessage()));
      return;
    }
    if (!(merged instanceof WriteResponse answer)) {
      completeCall(call, merged);
      return;
    }
    recordAnswer(call, response, error -> {
      if (error != null) {
        failCall(call, call.newNoAnswerException("cannot write the record: " + error));
      } else if (call.needsTwoRegions() && answer.getReplicatedRegionsCount() < 2) {
        failCall(call, call.newNoAnswerException(source.node.address + " ignored durability two_regions, which needs cluster version 6"));
      } else if (answer.getStatus() == Status.confirmed) {
        completeCall(call, answer);
      } else {
        failCall(call, answer.getStatus() == Status.refused ? new RefusedException(answer) : call.newNoAnswerException("status is " + answer.getStatus()));
      }
    });
  }

  /** Merges the token of response into the client's, and returns response with the call's own token merged into it. */
  private Message mergeResponseToken(Call<?> call, Message response) {
    String token = Methods.getText(response, TOKEN_FIELD);
    String ownToken = call.settings.token();
    // The token of a refusal can name a timestamp that this region lacks, and that of a session read includes the token that it was sent with.
    if (!Methods.getText(response, "status").equals(Status.refused.name()) && !(response instanceof Account && ownToken != null)) {
      tokens.addToken(token);
    }
    boolean hasToken = response instanceof Account account ? account.hasConsistencyToken() : Methods.hasField(response, TOKEN_FIELD);
    return hasToken && ownToken != null && !ownToken.isEmpty() ? Methods.setText(response, TOKEN_FIELD, TokenSet.mergeTokens(ownToken, token)) : response;
  }

  /** Retries or ends call. The source is null for a failure of the whole region. */
  void handleFailure(Call<?> call, Link source, Failure failure) {
    if (call.hasEnded()) {
      return;
    }
    call.lastFailure = failure;
    ErrorDetails details = failure.error().getDetails();
    Optional<EscrowException> rejection = failure.toRejection();
    if (rejection.isEmpty() && details.getCause() != ErrorCause.awaiting_replay) {
      retryCall(call, source, failure);
      return;
    }
    if (call.settings.token() == null && !details.getRejectedToken().isEmpty()) {
      tokens.replaceRejected(details);
    }
    boolean mayBeExecuted = call.isWrite && (rejection.orElse(null) instanceof RestoredException || failure.isUnauthorized() && call.failureCount > 0)
        || call.isWriteWithoutId() && call.failureCount > 0;
    if (rejection.isEmpty() || mayBeExecuted) {
      failCall(call, call.newNoAnswerException("no retry can succeed"));
    } else {
      recordAnswer(call, failure.error().toBuilder().clearDetails().clearRetryAfterMs().build(), error -> failCall(call, rejection.get()));
    }
  }

  private void retryCall(Call<?> call, Link source, Failure failure) {
    call.lastLink = failure.isOverload() ? null : source;
    if (!failure.isOverload()) {
      source.markStatusStale();
    }
    if (failure.error().getDetails().getCause() == ErrorCause.not_replicated) {
      requestLocalOutcome(call);
    }
    loop.schedule(() -> dispatchCall(call), failure.drawBackoffMillis(++call.failureCount), TimeUnit.MILLISECONDS);
  }

  /** A cluster of one region rejects a two_regions write as invalid, so the repeat must not execute it. */
  private void requestLocalOutcomeIfValid(Call<?> call) {
    if (hasSecondRegion) {
      requestLocalOutcome(call);
    }
  }

  /**
   * Repeats a two_regions write without its durability. Later payments can spend its credits, and their replay then needs its answer.
   * The repeat is exempt from maxPendingCalls, which such writes can fill.
   */
  private void requestLocalOutcome(Call<?> call) {
    if (call.isRecorded && call.hasStartedAttempt && !call.hasRequestedLocalOutcome && call.needsTwoRegions()) {
      call.hasRequestedLocalOutcome = true;
      Call<?> repeat = new Call<>(Methods.clearField(call.request, "durability"), call.responsePrototype, defaultSettings, () -> failover.getCurrent().name);
      repeat.future.whenCompleteAsync((response, error) -> call.hasRequestedLocalOutcome = error == null || error instanceof RefusedException, loop);
      admitCall(repeat, Integer.MAX_VALUE);
    }
  }

  private void recordAnswer(Call<?> call, Message answer, Consumer<Throwable> next) {
    if (call.isRecorded) {
      recordLine(call, answer, next);
    } else {
      next.accept(null);
    }
  }

  private void recordLine(Call<?> call, Message answer, Consumer<Throwable> next) {
    recorder.appendLine(call.request, answer).whenCompleteAsync((ignored, error) -> next.accept(error), loop);
  }

  private <R extends Message> void completeCall(Call<R> call, Message response) {
    @SuppressWarnings("unchecked") // The link has checked the class, or the RPC's marshaller has created it.
    R typed = (R) response;
    publishOutcome(call, () -> call.future.complete(typed));
  }

  private void failCall(Call<?> call, EscrowException error) {
    publishOutcome(call, () -> call.future.completeExceptionally(error));
  }

  private void publishOutcome(Call<?> call, Runnable completion) {
    if (!call.isFinished) {
      finishCall(call);
      try {
        executor.execute(completion);
      } catch (RejectedExecutionException e) {
        completion.run(); // The future would otherwise never complete.
      }
    }
  }

  private void finishCall(Call<?> call) {
    call.isFinished = true;
    if (pendingCalls.remove(call)) {
      waitingCalls.remove(call);
      call.deadlineTimer.cancel(false);
    }
  }
}
