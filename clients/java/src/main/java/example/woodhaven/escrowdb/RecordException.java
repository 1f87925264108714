package example.woodhaven.escrowdb;

import example.woodhaven.escrowdb.v1.ErrorDetails;

/** A write was not sent, because its request could not be written to the record. */
public final class RecordException extends EscrowException {
  private static final long serialVersionUID = 1;

  RecordException(Throwable cause) {
    super("cannot write the record: " + cause, ErrorDetails.getDefaultInstance());
    initCause(cause);
  }
}
