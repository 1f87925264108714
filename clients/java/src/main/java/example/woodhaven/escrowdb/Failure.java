package example.woodhaven.escrowdb;

import com.google.protobuf.Any;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.Durations;
import com.google.rpc.RetryInfo;
import example.woodhaven.escrowdb.v1.ErrorCause;
import example.woodhaven.escrowdb.v1.ErrorDetails;
import example.woodhaven.escrowdb.v1.OperationError;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.protobuf.StatusProto;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** The failure of one attempt or connection at address. */
record Failure(String address, OperationError error) {
  /** The cause with which the client closes a link that works. */
  static final Failure UNNEEDED = fromMessage("", "the client has closed the connection");
  private static final long INITIAL_BACKOFF_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 250;
  private static final long MAX_OVERLOAD_BACKOFF_MILLIS = 1000;

  static Failure fromMessage(String address, String message) {
    return fromStatus(address, Status.UNAVAILABLE.withDescription(message), new Metadata());
  }

  static Failure fromStatus(String address, Status status, Metadata trailers) {
    String message = Optional.ofNullable(status.getDescription()).orElse("") + (status.getCause() == null ? "" : ": " + status.getCause());
    OperationError.Builder error = OperationError.newBuilder().setCode(status.getCode().value()).setMessage(message);
    try {
      for (Any detail : StatusProto.fromStatusAndTrailers(status, trailers).getDetailsList()) {
        if (detail.is(ErrorDetails.class)) {
          error.setDetails(detail.unpack(ErrorDetails.class));
        } else if (detail.is(RetryInfo.class)) {
          error.setRetryAfterMs((int) Durations.toMillis(detail.unpack(RetryInfo.class).getRetryDelay()));
        }
      }
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      error.setMessage(message + " (unreadable details: " + e.getMessage() + ")");
    }
    return new Failure(address, error.build());
  }

  Status.Code getCode() {
    return Status.fromCodeValue(error.getCode()).getCode();
  }

  boolean isUnauthorized() {
    return getCode() == Status.Code.UNAUTHENTICATED || getCode() == Status.Code.PERMISSION_DENIED;
  }

  /** Reports whether the node works, and any other would wait for the same leader or region. */
  boolean isOverload() {
    return getCode() == Status.Code.RESOURCE_EXHAUSTED || error.getDetails().getCause() == ErrorCause.not_replicated;
  }

  /** Returns the exception for a code that proves that the attempt was not executed. */
  Optional<EscrowException> toRejection() {
    return Optional.ofNullable(switch (getCode()) {
      case INVALID_ARGUMENT, OUT_OF_RANGE -> new InvalidRequestException(error.getMessage(), error.getDetails());
      case ALREADY_EXISTS -> new ConflictException(error.getMessage(), error.getDetails());
      case FAILED_PRECONDITION -> new RestoredException(error.getMessage(), error.getDetails());
      case NOT_FOUND -> new NotFoundException(error.getMessage(), error.getDetails());
      case UNAUTHENTICATED, PERMISSION_DENIED -> new UnauthorizedException(error.getMessage(), error.getDetails());
      default -> null;
    });
  }

  /** Returns the delay before the next attempt. The first failure is retried at once, unless it is an overload, since another node probably works. */
  long drawBackoffMillis(int failureCount) {
    long backoff = isOverload() ? drawBackoffMillis(failureCount, MAX_OVERLOAD_BACKOFF_MILLIS)
        : failureCount == 1 ? 0 : drawBackoffMillis(failureCount - 1, MAX_BACKOFF_MILLIS);
    return Math.max(backoff, Integer.toUnsignedLong(error.getRetryAfterMs()));
  }

  private static long drawBackoffMillis(int exponent, long limitMillis) {
    long ceiling = Math.min(INITIAL_BACKOFF_MILLIS << Math.min(exponent, 10), limitMillis);
    return ThreadLocalRandom.current().nextLong(ceiling / 2, ceiling);
  }

  @Override
  public String toString() {
    return address + ": " + getCode() + ": " + error.getMessage();
  }
}
