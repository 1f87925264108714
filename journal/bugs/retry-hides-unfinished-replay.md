# A retry makes a second replay omit a lost period whose replay is partly lost

Found by a model that did not write the code, on real processes. No release has it.

**Symptom.** A region was lost again, from a time between two runs of its replay. After the opening, a client had retried a write of the first run.
The next replay gave a closed account's deposit to a later successor, and exited with 0.

**Cause.** [The plan](second-restore-plans-finished-period.md) takes the first answer after a lost period as proof of the opening. But the answer to a retry has the timestamp of the replay, which precedes the opening.
If that also precedes the second loss, `listUnfinishedPeriods` concludes that the whole replay has survived.

**Fix.** `findOpenTimestamp` skips a write that has an earlier line.

**Test.** `TestSecondRestoreAfterARetryOfAReplayedWrite`, which failed before the fix.

**Cost.** No further request. The finder proposed the fix, and no other tester has seen it.
