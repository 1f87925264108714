package example.woodhaven.escrowdb;

import example.woodhaven.escrowdb.v1.ErrorDetails;

/** The base class of every failure of a call. A write was not executed unless the exception is an {@link UnknownOutcomeException}. */
public abstract class EscrowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorDetails details;

  EscrowException(String message, ErrorDetails details) {
    super(message);
    this.details = details;
  }

  /** Returns what the node of the last attempt reported about the cause, or the default instance. */
  public ErrorDetails getDetails() {
    return details;
  }
}
