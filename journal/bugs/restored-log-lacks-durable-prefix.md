# The copy of a deleted history log lacked blocks that a replay reads

**Found by** the simulator, in seed 4413 of about 3,000 that ran. It was not reproduced on real processes.

**Symptom.** With an archive, files were deleted under all three replicas of a shard. Each copied its open logs back, and then found the same block damaged, which no peer could repair. The shard stopped.

**Cause.** A replica moves the start of a log when it has verified a segment, and only its next checkpoint makes that durable. The copy began at the start in memory. A replica that reopened from its
checkpoint, as for a deleted index, read the blocks before that as zeros.

**Fix.** All three kinds of copy begin at the durable start.

**Test.** `TestRestoreKeepsThePrefixThatTheDurableStateHas`.
