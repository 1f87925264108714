package example.woodhaven.escrowdb;

import example.woodhaven.escrowdb.v1.ErrorDetails;

/**
 * A read refers to something that the restore of a region has lost. If that is a write in the client's consistency token, the client has
 * replaced the token, and the read can be repeated. If it is a feed cursor, its details have the time to rewind to, and a new cursor.
 */
public final class RestoredException extends EscrowException {
  private static final long serialVersionUID = 1;

  RestoredException(String message, ErrorDetails details) {
    super(message, details);
  }
}
