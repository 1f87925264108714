package example.woodhaven.escrowdb;

import example.woodhaven.escrowdb.v1.ErrorDetails;

/** A read got no answer in time, or a call was rejected before its first attempt. It can be repeated. */
public final class UnavailableException extends EscrowException {
  private static final long serialVersionUID = 1;

  UnavailableException(String message, ErrorDetails details) {
    super(message, details);
  }
}
