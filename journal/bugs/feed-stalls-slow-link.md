# The feed gets no page on a slow link

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** At 20 Mbit/s, every page was cancelled and requested again.
- **Cause.** The answer to a probe queued behind the page, so a sending node counted as silent. The attempt's timeout also covered the transfer.
- **Fix.** Any received byte ends a silence. The node gets the attempt timeout as `Request-Timeout`, and the client waits beyond it while data arrives.
- **Test.** `TestNodeThatSendsALargeResponseIsNotSilent` and `TestUnaryAttemptOutlastsItsTimeoutOnlyDuringATransfer`.
