# A late attempt of a hint replaced a newer one

Covers `delayed-hint-replaces-newer` and `stale-hint-overwrites-cancellation`.

**Found by** two models that did not write the code, pausing a node. A client abandoned a hint, repeated it elsewhere, and cancelled it. The paused node then
executed the first attempt, and the rights moved.

**Cause.** A hint has no ID, so no node could tell a late attempt from a new hint.

**Fix.** From cluster version 5, a hint takes two steps. The leader first answers with a fence, which is its shard's clock. It posts the hint only if it comes back
with a fence that is under a minute old, and the account has had no hint for that region since. Otherwise the hint [is ordered by its fence](concurrent-hints-time-out.md), or gets a new fence, which only a sender that still waits
will use. An expired hint is stored until it is a minute old, so that a cancellation is not forgotten.

The SDK takes both steps itself, so no delay of an attempt matters. For other clients the node does, and stops if the call has been cancelled or has timed out.
That covers every delay between nodes, and a paused node, which reads the cancellation together with the request. On real processes, a gRPC call that was cancelled while its node
was paused replaced the later hint in 1 of 2 runs before the fix, and in 0 of 4 after it.

**Failed attempts.** Rejecting a hint that had waited in the socket for longer than its timeout helped only JSON, and only after a long pause. That check remains for earlier cluster versions.
Ordering hints by a gateway's wall clock would drop valid ones when that is behind.

**What cannot be fixed.** A client without the header sends a hint, and gives up. The network delivers the request after a later hint, and the cancellation still later. The node then has
exactly the input of a new hint, which it must post. That call has no answer, so like any unanswered write it may take effect.

**Cost.** A hint takes one more round trip and quorum read.

**Tests.** `TestLateAttemptOfAHintReplacesNoLaterHint`, `TestDelayedAttemptWithAFenceReplacesNoLaterHint`, `TestHintIsRepeatedWithItsFenceOnlyWhileItsCallLasts`,
`TestHintIsRepeatedWithEachFence` and `TestHintThatOutwaitedItsTimeoutInTheSocketIsNotExecuted`. `TestHintAtAPausedNodeReplacesNoLaterHint` is expected to fail if the cancellation is delayed.
