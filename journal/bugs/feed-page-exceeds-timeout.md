# The feed gets no page at 1 Mbit/s

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** `escrowdb changes` timed out at every repetition with its default `--timeout`.
- **Cause.** The SDK always asked for 10,000 changes, whose transfer takes over 10 s there.
- **Fix.** If the timeout ends a page while data arrives, the SDK asks for an eighth, down to 100 changes, and doubles that after each fast page. At 120 KB/s, 15,000 changes then took 33 s. On a busy client, a page that gets no answer may take three timeouts to fail.
- **Test.** `TestFeedRequestsASmallerPageIfOneDoesNotArriveInTime`.
