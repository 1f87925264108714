# The Java client reported "not executed" for a posted hint

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** The connection broke after a node had posted the hint, and the token was revoked before the retry. The call threw `UnauthorizedException`.
- **Cause.** Java applied the rule of [the Go SDK's fix](sdk-hint-rejected-after-execution.md) only to writes with an ID.
- **Fix.** After an earlier attempt, a final error of a hint, a replay or a change of the configuration is an `UnavailableException`.
- **Test.** `OutcomeTest.rejectionAfterAnUnansweredHintIsNotFinal`.
- **Cost.** None.
