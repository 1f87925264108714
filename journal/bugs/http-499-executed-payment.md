# A half-closed HTTP connection gets 499 for an executed payment

- **Found by** a model that did not write the code, testing access and clients.
- **Symptom.** After `shutdown(SHUT_WR)`, 20 of 20 withdrawals got 499, which the manual defines as not executed, and were confirmed.
- **Cause.** net/http cancels a request's context at EOF, and the gateway maps `CANCELED` to 499.
- **Fix.** JSON routes and `/readyz` ignore that cancellation, and `CANCELED` maps to 503. The cost is that the queued request of a client that has really gone is still executed, which its unknown outcome allows.
- **Test.** `TestHalfClosedConnectionGetsTheOutcome` and `TestCancellationIsAnUnknownOutcome`.
