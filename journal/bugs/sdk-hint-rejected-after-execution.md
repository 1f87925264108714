# `SetPlacementHint` reported "not executed" for a posted hint

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** The connection broke after a node had posted the hint, and the token was revoked before the retry. The call returned `ErrUnauthorized`, and the account listed the hint.
- **Cause.** The fix of [the same bug in replays](sdk-replay-rejected-after-execution.md) missed the only other write that uses the retry loop of the unary reads.
- **Fix.** A hint's final error after an earlier attempt matches only `ErrUnavailable`.
- **Test.** `TestRejectionAfterAnUnansweredHintIsNotFinal`.
