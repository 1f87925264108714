# A late attempt of a hint replaces a newer one (open)

Covers `delayed-hint-replaces-newer` and `stale-hint-overwrites-cancellation`.

**Found by** two models that did not write the code, pausing a node. A client abandoned a hint, repeated it elsewhere, and cancelled it. The paused node then
executed the first attempt, and the rights moved.

**Cause.** A hint has no ID, so no node can tell a late attempt from a new hint.

**What was fixed.** A JSON hint is not executed if it has waited in the node's socket for longer than its timeout. Both reproductions pass with that.

**What remains.** gRPC calls share a connection, so the kernel cannot give their age. A hint may also be delayed in the network, between two nodes, or for less than its timeout.
Ordering hints by a gateway's wall clock would drop valid ones when that is behind. The full fix is an ID in the API, which is a new feature. No balance is affected.

**Tests.** `TestHintThatOutwaitedItsTimeoutInTheSocketIsNotExecuted`, and `TestLateAttemptOfAHintReplacesNoLaterHint`, which is expected to fail.
