import { fromBinary } from "@bufbuild/protobuf";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { AnySchema, anyUnpack, durationMs, DurationSchema } from "@bufbuild/protobuf/wkt";
import { status, type StatusObject } from "@grpc/grpc-js";
import { ConflictError, InvalidRequestError, NotFoundError, RestoredError, UnauthorizedError, type EscrowError } from "./errors.js";
import { ErrorCause, ErrorDetailsSchema, type ErrorDetails, type OperationError } from "./generated/escrowdb/v1/ledger_pb.js";

/** After these codes, a call is known not to have been executed. */
const FINAL_ERRORS = new Map<status, new (...parameters: ConstructorParameters<typeof EscrowError>) => EscrowError>([
  [status.INVALID_ARGUMENT, InvalidRequestError],
  [status.OUT_OF_RANGE, InvalidRequestError],
  [status.ALREADY_EXISTS, ConflictError],
  [status.FAILED_PRECONDITION, RestoredError],
  [status.NOT_FOUND, NotFoundError],
  [status.UNAUTHENTICATED, UnauthorizedError],
  [status.PERMISSION_DENIED, UnauthorizedError],
]);

/** The failure of one attempt on one node. It is returned, not thrown, so it has no stack. */
export class AttemptError {
  constructor(
    readonly nodeName: string,
    readonly code: status,
    readonly message: string,
    readonly details?: ErrorDetails,
    /** The least wait before a retry that the node has asked for. */
    readonly retryDelayMs = 0,
  ) {}

  static fromOperationError(nodeName: string, error: OperationError): AttemptError {
    // eslint-disable-next-line @typescript-eslint/no-unsafe-enum-assignment -- The field is a gRPC status code.
    return new AttemptError(nodeName, error.code, error.message, error.details, error.retryAfterMs);
  }

  static fromStatus(nodeName: string, result: StatusObject): AttemptError {
    const STATUS_DETAILS_FIELD = 3;
    const RETRY_DELAY_FIELD = 1;
    let details: ErrorDetails | undefined;
    let retryDelayMs = 0;
    try {
      for (const encoded of result.metadata.get("grpc-status-details-bin").flatMap((value) => readFields(value as Buffer, STATUS_DETAILS_FIELD))) {
        const detail = fromBinary(AnySchema, encoded);
        details ??= anyUnpack(detail, ErrorDetailsSchema);
        if (detail.typeUrl.endsWith("/google.rpc.RetryInfo")) {
          for (const delay of readFields(detail.value, RETRY_DELAY_FIELD)) retryDelayMs = durationMs(fromBinary(DurationSchema, delay));
        }
      }
    } catch (error) {
      return new AttemptError(nodeName, result.code, `${result.details} (its details are malformed: ${String(error)})`);
    }
    return new AttemptError(nodeName, result.code, result.details, details, retryDelayMs);
  }

  get isRetryable(): boolean {
    return !FINAL_ERRORS.has(this.code) && this.details?.cause !== ErrorCause.awaiting_replay;
  }

  get isUnauthorized(): boolean {
    return FINAL_ERRORS.get(this.code) === UnauthorizedError;
  }

  /** The node and its leader work, so an early retry would only add load. */
  get needsLongBackoff(): boolean {
    return this.code === status.RESOURCE_EXHAUSTED || this.details?.cause === ErrorCause.not_replicated;
  }

  /** Returns the error that rules out an execution, if the code has one. */
  toFinalError(): EscrowError | undefined {
    const FinalError = FINAL_ERRORS.get(this.code);
    return FinalError && new FinalError(this.message, { details: this.details });
  }

  toString(): string {
    return `node ${this.nodeName}: ${status[this.code]}: ${this.message}`;
  }
}

/** Returns the values of one length-delimited field. The API's definition does not include google.rpc.Status. */
function readFields(message: Uint8Array, fieldNumber: number): Uint8Array[] {
  const values = [];
  for (const reader = new BinaryReader(message); reader.pos < reader.len; ) {
    const [number, wireType] = reader.tag();
    if (number === fieldNumber) values.push(reader.bytes());
    else reader.skip(wireType);
  }
  return values;
}

/** Returns a random delay that doubles with `failureCount`, from 40 ms up to `limitMs`. */
export function drawBackoff(failureCount: number, limitMs: number): number {
  return Math.min(20 * 2 ** failureCount, limitMs) * (1 - Math.random() / 2);
}
