package example.woodhaven.escrowdb;

import example.woodhaven.escrowdb.v1.ErrorDetails;

/** The bearer token is wrong, or lacks the scope of the call. */
public final class UnauthorizedException extends EscrowException {
  private static final long serialVersionUID = 1;

  UnauthorizedException(String message, ErrorDetails details) {
    super(message, details);
  }
}
