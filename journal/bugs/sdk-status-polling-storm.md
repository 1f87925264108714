# Waiting SDK reads flood the nodes with status requests

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** With 4,000 unary reads waiting for a cut-off region, the deposits of all clients took seconds.
- **Cause.** The fix of [audit-no-failover](audit-no-failover.md) let every waiting attempt ask for a status five times per second.
- **Fix.** The attempts of a client share one request per node, and its result for `SilenceTimeout`.
- **Cost.** An attempt may leave a cut-off node 200 ms later.
- **Test.** `TestWaitingReadsShareOneStatusRequest`.
