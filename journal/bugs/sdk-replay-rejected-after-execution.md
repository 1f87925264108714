# `ReplayWrites` reports "not executed" after an attempt that was executed

- **Found by** a model that did not write the code, checking every error that can follow a submission.
- **Symptom.** If its token was revoked during a replay, the SDK's retry ended with `ErrUnauthorized`, although the first attempt had brought writes back.
- **Cause.** A replay uses the retry loop of the unary reads, whose earlier attempts do not matter.
- **Fix.** A final error after an earlier attempt matches only `ErrUnavailable`. The first fix missed the path on which all nodes have rejected the token on their streams, which another model then found (`replay-unauthorized-after-execution`; `TestRejectionOfAllStreamsDuringAReplayIsNotFinal`).
- **Tests.** `TestRejectionAfterAnUnansweredReplayIsNotFinal`. `TestSubmittedWriteIsNeverReportedAsNotExecuted` covers the server's three interfaces, and `TestNoEndOfAStreamMeansThatASentWriteWasNotExecuted` the SDK's stream.
