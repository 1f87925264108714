package example.woodhaven.escrowdb;

import example.woodhaven.escrowdb.v1.ErrorDetails;
import example.woodhaven.escrowdb.v1.Reason;
import example.woodhaven.escrowdb.v1.WriteResponse;

/** A write changed nothing, and never will under its ID. A new attempt needs a new ID. */
public final class RefusedException extends EscrowException {
  private static final long serialVersionUID = 1;

  private final WriteResponse response;

  RefusedException(WriteResponse response) {
    super(response.getId() + " was refused: " + response.getReason(), ErrorDetails.getDefaultInstance());
    this.response = response;
  }

  /** Returns why the write was refused. */
  public Reason getReason() {
    return response.getReason();
  }

  /** Returns the whole response, which has the ID and, for a transaction, the refused leg. */
  public WriteResponse getResponse() {
    return response;
  }
}
