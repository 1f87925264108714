# Open: a late replay stops at a write that needs an unreachable region

- **Found by** a model that did not write the code, testing the fix of [late-replay-in-partition-loses-hold](late-replay-in-partition-loses-hold.md), which causes it.
- **Symptom.** `replay` timed out with "shard N did not answer before the deadline", and left about 500 of 1,500 later deposits of another account unapplied. It completed once the region was back.
- **Cause.** A retryable error fails the whole batch. The command prints only its last attempt's error, which is probably why the cause is missing.
- **Why it is open.** Refusing the write lost it for good, and advancing it [created money](late-replay-takes-full-advance.md). Deferring only the lines that depend on it was not tried.
- **Test.** `TestLateReplayWaitsForTheShareOfAnUnreachablePeer` requires the wait, and has its absence as an expected failure.
