package example.woodhaven.escrowdb;

import example.woodhaven.escrowdb.v1.ErrorDetails;

/** A field is malformed, or the consistency token is of another cluster. */
public final class InvalidRequestException extends EscrowException {
  private static final long serialVersionUID = 1;

  InvalidRequestException(String message, ErrorDetails details) {
    super(message, details);
  }
}
