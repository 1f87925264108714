package example.woodhaven.escrowdb;

import example.woodhaven.escrowdb.v1.ErrorDetails;

/** The ID was used before with another body. */
public final class ConflictException extends EscrowException {
  private static final long serialVersionUID = 1;

  ConflictException(String message, ErrorDetails details) {
    super(message, details);
  }
}
