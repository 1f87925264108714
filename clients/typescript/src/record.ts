import { fromBinary, toJsonString } from "@bufbuild/protobuf";
import { AttemptError } from "./attempt-error.js";
import { InvalidRequestError } from "./errors.js";
import { OperationSchema, WriteResponseSchema, type WriteResponse } from "./generated/escrowdb/v1/ledger_pb.js";

const JSON_OPTIONS = { useProtoFieldName: true };

/** Writes the lines that `escrowdb replay` reads. */
export class Recorder {
  /** Settles when the last line is written, since a stream keeps the order. */
  lastWrite: Promise<unknown> = Promise.resolve();

  /** After an exception, a Writable buffers all later lines, and calls none of their callbacks. */
  #exception: Error | undefined;

  constructor(private readonly stream: NodeJS.WritableStream) {
    stream.on("error", ignoreError);
  }

  static formatRequest(operation: Uint8Array): string {
    try {
      return toJsonString(OperationSchema, fromBinary(OperationSchema, operation), JSON_OPTIONS);
    } catch (cause) {
      throw new InvalidRequestError((cause as Error).message, { cause });
    }
  }

  /** Returns the stream's error, or undefined. */
  writeLine(request: string, answer: WriteResponse | AttemptError | null): Promise<Error | undefined> {
    if (this.#exception) return Promise.resolve(this.#exception);
    const answerText =
      answer instanceof AttemptError
        ? JSON.stringify({ code: answer.code, message: answer.message })
        : answer && toJsonString(WriteResponseSchema, answer, JSON_OPTIONS);
    return (this.lastWrite = new Promise<Error | undefined>((resolve) => {
      try {
        this.stream.write(`{"request":${request},"answer":${answerText ?? "null"}}\n`, (error) => resolve(error ?? undefined));
      } catch (cause) {
        resolve((this.#exception = cause instanceof Error ? cause : new Error(String(cause))));
      }
    }));
  }
}

/** Each call gets the error, and an event without a listener would end the process. */
function ignoreError(): void {}
