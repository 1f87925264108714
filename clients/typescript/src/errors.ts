import { Reason, type ErrorDetails, type WriteResponse } from "./generated/escrowdb/v1/ledger_pb.js";

/** The base class of every error of a call. */
export abstract class EscrowError extends Error {
  /** What a node has reported about the cause, such as the replacement for a lost consistency token. */
  readonly details: ErrorDetails | undefined;

  constructor(message: string, options: ErrorOptions & { details?: ErrorDetails | undefined } = {}) {
    super(message, options);
    this.name = new.target.name;
    this.details = options.details;
  }
}

/** The write changed nothing, and never will under its ID. A new attempt needs a new ID. */
export class RefusedError extends EscrowError {
  readonly id: string;
  readonly reason: Reason;
  /** The index of the leg that `reason` is about, if the write is a transaction. */
  readonly leg: number | undefined;

  constructor(readonly response: WriteResponse) {
    const leg = response.transaction?.refusedLeg;
    super(`${response.id} was refused: ${Reason[response.reason]}${leg === undefined ? "" : ` in leg ${leg}`}`);
    this.id = response.id;
    this.reason = response.reason;
    this.leg = leg;
  }
}

/** The write may or may not take effect. Repeat it with `id` and the same body. Another ID makes a second payment. */
export class UnknownOutcomeError extends EscrowError {
  constructor(
    readonly id: string,
    message: string,
    options?: ErrorOptions & { details?: ErrorDetails | undefined },
  ) {
    super(`outcome unknown, retry with ID ${id}: ${message}`, options);
  }
}

/** A call without an ID, such as a read, got no answer in time. It can be repeated. */
export class UnavailableError extends EscrowError {}

/** A field or an option is malformed. The call was not executed. */
export class InvalidRequestError extends EscrowError {}

/** The ID was used before with another body, or a change of the configuration does not fit the current one. The call was not executed. */
export class ConflictError extends EscrowError {}

/** The account, hold or payment of a read does not exist. */
export class NotFoundError extends EscrowError {}

/** The bearer token is wrong or lacks the scope. The call was not executed. */
export class UnauthorizedError extends EscrowError {}

/**
 * The read refers to something that the restore of a region has lost. If that is a write of the client's own token, the read can be
 * repeated. If it is a feed cursor, `details.rewind` has the time to rewind to, and a new cursor.
 */
export class RestoredError extends EscrowError {}

/** The record could not be written, so the write was not sent. */
export class RecordError extends EscrowError {}
