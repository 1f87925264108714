package example.woodhaven.escrowdb;

import example.woodhaven.escrowdb.v1.ErrorDetails;

/** A write may or may not take effect. Repeat it with the same ID and body to get its outcome. Another ID makes a second payment. */
public final class UnknownOutcomeException extends EscrowException {
  private static final long serialVersionUID = 1;

  private final String id;

  UnknownOutcomeException(String id, String cause, ErrorDetails details) {
    super("outcome unknown, retry with ID " + id + ": " + cause, details);
    this.id = id;
  }

  /** Returns the ID of the payment, or of the account for an opening. */
  public String getId() {
    return id;
  }
}
