package example.woodhaven.escrowdb;

import example.woodhaven.escrowdb.v1.ErrorDetails;

/** The account, payment or hold of a read does not exist. */
public final class NotFoundException extends EscrowException {
  private static final long serialVersionUID = 1;

  NotFoundException(String message, ErrorDetails details) {
    super(message, details);
  }
}
