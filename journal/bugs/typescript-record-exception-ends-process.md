# An exception of the record's stream ended a TypeScript process

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** A `Writable` that threw on a full disk caused an unhandled rejection. A duration without a JSON form gave a plain `Error`.
- **Cause.** The promise of the line had no handler for a rejection.
- **Fix.** The exception is the line's error, and that of all later lines: such a `Writable` only buffers them, so their calls and `close` would wait for ever. The duration is an `InvalidRequestError`.
- **Test.** "an exception of the record's stream is a record error", in `outcomes.test.ts`.
- **Cost.** None.
