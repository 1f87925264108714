# sdk-restored-error-after-execution

**Found by** a model that did not write the code, testing the clients.

**Symptom.** A withdrawal was executed, its response was lost, and a restore kept it only in a summary. After `open --accept-unreplayed`, the SDK's own retry
ended with `ErrRestored`, and a JSON retry with HTTP 400. The manual defines both as "not executed", although the account had been debited.

**Cause.** One code, `RESTORED`, stood both for a lost token or cursor and for a write that may be in effect: a summarized one, or one of which a restore kept a part.

**Fix.** For a write, the gateway turns that code into `UNAVAILABLE` (HTTP 503), unless only the consistency token is rejected. The code between nodes is unchanged, since a replay
needs it. The message has a fixed prefix, at which the SDK stops retrying and returns an `UnknownOutcomeError`. The SDK does the same for `FAILED_PRECONDITION` from a node of an
earlier release, and for a lost token after an earlier attempt. The error does not match `ErrRestored`, since an application may test for that first. The CLI prints the SDK's error.

**Cost.** An SDK of an earlier release retries such a write until its deadline.

**Tests.** `TestSummarizedWriteHasAnUnknownOutcome` (server) and `TestWriteThatARestoreMayHaveKeptHasAnUnknownOutcome` (SDK). The fault suite's restore with a summary asserted
`ErrRestored`, which was the bug. It now requires the unknown outcome and its message.
