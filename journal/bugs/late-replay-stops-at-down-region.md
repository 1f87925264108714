# A late replay stops at a write that needs an unreachable region

- **Found by** a model that did not write the code, testing the fix of [late-replay-in-partition-loses-hold](late-replay-in-partition-loses-hold.md), which causes it.
- **Symptom.** `replay` timed out with "shard N did not answer before the deadline", and left about 500 of 1,500 later deposits of another account unapplied. It completed once the region was back.
- **Cause.** A retryable error fails the whole batch.
- **Fixed: the message.** The SDK kept only the error of the last attempt, which the deadline aborts. A unary call now also reports its last `UNAVAILABLE`, and the leader's names the account and the unreachable regions that have its rights.
  On real processes, the command printed `id "us.rent" needs rights of account "us.payer" that are in the unreachable regions [eu]`.
- **Why it is open.** Refusing the write lost it for good, and advancing it [created money](late-replay-takes-full-advance.md). Deferring only the lines that depend on it was not tried.
- **Tests.** `TestLateReplayNamesTheUnreachablePeer` and `TestAbortedAttemptDoesNotHideTheCauseOfAnEarlierFailure` cover the message.
  `TestLateReplayWaitsForTheShareOfAnUnreachablePeer` requires the wait, and has its absence as an expected failure.
- **Closed** by [removing the late replay](../replay-only-while-closed.md), with the tests above. `TestOpenRegionListsALostWriteWithoutWaitingForAPeer` replaces them.
