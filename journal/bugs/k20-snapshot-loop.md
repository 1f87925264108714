# K20: a recovering replica installed one snapshot after another

**Found by** a model that did not write the code, by reading. A test of the Raft group reproduces it.

**Cause.** A leader retains 64 MiB of log from a follower's first snapshot on. After a longer transfer it had started again from a snapshot that the follower ignored, so the next transfer got only the rest of
the 64 MiB, and could be outdated too although it was short enough.

**Fix.** The acknowledgement of an outdated snapshot restarts the retention. `TestTransferAfterAnOutdatedOneGetsTheWholeRetention` shows it.

**Second fix.** That left a loop for a learner that can copy faster than the shard writes, but not within its background budget. One transfer ran at full speed, the lag shrank, and so the next was paced and let it grow again.
Once the writes have outrun the budget, no further transfer of that replica is paced, which can delay its node's payments. `TestLagOfALearnerShrinksOnceTheWritesHaveOutrunItsPacedCopy` shows it on a model of the two rates.

**Open.** A transfer during which the shard logs over 64 MiB still needs another. Each copies only what is new, so that repeats without end only if the replica copies about as slowly as the shard writes. No bounded retention ends that: a replica that receives more slowly than the shard writes
falls behind under any protocol, unless the leader slows its payments. More retention
would let such a replica exhaust its leader's memory. The leader would have to read the entries from its write-ahead log instead, and keep that on disk for as long, which was not built. `TestTransfersThatEachOutlastTheRetentionEnd` is expected to fail.
