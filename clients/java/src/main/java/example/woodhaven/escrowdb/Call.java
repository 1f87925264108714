package example.woodhaven.escrowdb;

import com.google.protobuf.Message;
import example.woodhaven.escrowdb.v1.Configuration;
import example.woodhaven.escrowdb.v1.CreateAccountRequest;
import example.woodhaven.escrowdb.v1.Durability;
import example.woodhaven.escrowdb.v1.ErrorDetails;
import example.woodhaven.escrowdb.v1.PlacementHint;
import example.woodhaven.escrowdb.v1.ReplayWritesRequest;
import example.woodhaven.escrowdb.v1.WriteResponse;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** A request with all its attempts. Only the client's event loop uses the fields that are neither final nor volatile. */
final class Call<R extends Message> {
  /** How long a node works on one attempt. */
  static final long ATTEMPT_TIMEOUT_MILLIS = 2000;

  final R responsePrototype;
  final Settings settings;
  final boolean isWrite;
  final CompletableFuture<R> future = new CompletableFuture<>() {
    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      if (!isDone()) {
        CancellationException cancellation = new CancellationException("the call was cancelled");
        cancellation.initCause(newNoAnswerException("the call was cancelled"));
        completeExceptionally(cancellation);
      }
      return isCancelled();
    }
  };
  /** Changes only when a write gets its ID. */
  volatile Message request;
  volatile Failure lastFailure;
  /** The event loop has decided the outcome, or has seen a cancellation. */
  volatile boolean isFinished;
  int failureCount;
  Link lastLink;
  Future<?> deadlineTimer;
  boolean isRecorded;
  boolean hasStartedAttempt;
  boolean hasRequestedLocalOutcome;
  private final long deadlineNanos;
  private final Supplier<String> currentRegion;

  /**
   * What a view of the client applies to its calls.
   *
   * @param token is sent instead of the client's, unless it is null
   * @param pinnedRegion unless null, gets the region of the first page of a list, and keeps the later pages there
   */
  record Settings(Duration timeout, String token, AtomicReference<Region> pinnedRegion) {}

  Call(Message request, R responsePrototype, Settings settings, Supplier<String> currentRegion) {
    this.request = request;
    this.responsePrototype = responsePrototype;
    this.settings = settings;
    this.currentRegion = currentRegion;
    isWrite = responsePrototype instanceof WriteResponse;
    deadlineNanos = System.nanoTime() + settings.timeout().toNanos();
  }

  boolean hasEnded() {
    return isFinished || future.isDone();
  }

  long getRemainingMillis() {
    return Math.max(TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()) + 1, 1);
  }

  boolean needsId() {
    return isWrite && !(request instanceof CreateAccountRequest) && Methods.getText(request, "id").isEmpty();
  }

  /** Reports whether the request changes something and has no ID, so that a retry's error does not rule out an earlier execution. */
  boolean isWriteWithoutId() {
    return request instanceof PlacementHint || request instanceof ReplayWritesRequest || request instanceof Configuration;
  }

  boolean needsTwoRegions() {
    return Methods.getText(request, "durability").equals(Durability.two_regions.name());
  }

  boolean matchesAnyRegion() {
    return Boolean.parseBoolean(Methods.getText(request, "match_any_region"));
  }

  /** Returns the ID of a write, and first mints it if there is none. A cancellation calls it on its own thread. */
  synchronized String assignId() {
    if (needsId()) {
      String owner = PaymentIds.getOwner(Methods.getText(request, "hold_id") + Methods.getText(request, "payment_id"));
      request = Methods.setText(request, "id", PaymentIds.mintId(owner.isEmpty() ? currentRegion.get() : owner));
    }
    return Methods.getText(request, "id");
  }

  EscrowException newNoAnswerException(String cause) {
    Failure last = lastFailure;
    String message = last == null ? cause : cause + " (last error: " + last + ")";
    ErrorDetails details = last == null ? ErrorDetails.getDefaultInstance() : last.error().getDetails();
    return isWrite ? new UnknownOutcomeException(assignId(), message, details) : new UnavailableException("no answer: " + message, details);
  }
}
