# invalid-request-blocks-replay

**Found by** a model that did not write the code, following the manual.

**Symptom.** A client logged a `null` line before a request that then got 400. `replay` refused the whole record because of that line.

**Cause.** The parser accepted a malformed request only in the line with its rejection.

**Fix.** A malformed request without a final answer is dropped if any line has its rejection, and is otherwise listed as `invalid`. The rejection of a well-formed request cancels one `null` line. Dropping
all of them would be unsafe, since an earlier attempt may have been executed before a retry got 401. A malformed line with a final answer still stops the command. The cost is memory for the text of each `null` line.

**Test.** `TestRunDropsOnlyAttemptsThatWereNotExecuted`.
