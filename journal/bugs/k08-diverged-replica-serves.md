# K8: a diverged replica serves, and outvoted the good one with its copy

**Found by** a model that did not write the code, by reading. The simulator reproduces both parts by changing an entry in flight, which the fault model excludes.

**Fixed: the outvoting.** A replica that copied the diverged leader had no vote only while both it and the good replica remembered that. After a restart of either, the two discarded the good one.
From cluster version 5, a copy is marked on its disk, in the frame of its snapshot, and has no vote until it has matched both others. With an archive it must match every window of accounts, since it
may have copied an image. Until then, no replica of that shard is rebuilt automatically, which on a large shard takes hours, and a restart begins again. `TestCopyOfLeaderDoesNotOutvoteFollower` and
`TestVerifiedCopyOutvotesAfterARestart` show it.

**Open: serving until a comparison, which omits the index of IDs.** To answer only after a follower has reached the same result would add a round trip after every apply and read. The index differs between
replicas in its runs, so it would need a running hash in checkpoints, and that would still miss damage in memory after the insertion. Neither was attempted. `TestDivergedLeaderGivesNoAnswer` is expected to fail.
