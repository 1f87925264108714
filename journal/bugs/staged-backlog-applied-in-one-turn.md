# Healthy shards applied their whole staged backlog in one turn (in part open)

**Found by** a model that did not write the code, pausing one shard under load. After its return, a healthy shard took no deposit for 5 s at 8 million staged
postings, in the same region or in any other.

**Cause.** Without cuts, streams kept flowing and were staged. The planner divided only backlogs of up to 2 s, so one cut read and applied all of it.

**Fix.** A shard whose own region has had no cut for 2 s stops subscribing once it has staged the threshold of a net change. It then catches up as after a partition.

A shard that has staged over 2 MiB of an origin reports the timestamp up to which the next cut should go, and the planner obeys the lowest (cluster version 5).
The stream of an origin without cuts has no markers, so each part would scan the whole backlog for late credits. A volatile index of each block's timestamps avoids that.

**Not built.** Steps of a fixed duration would make a long, nearly empty backlog slow. An origin without cuts could also hold its postings back, so that they are
netted. But the copy in other regions is what survives if that region fails completely.

**What remains.** The backlog of an origin without cuts is staged on disk without a bound, and is replayed, so convergence can take over 5 s. If another shard
has a net change for the same period, no cut can divide that, and the backlog is still applied at once.

To net that backlog, a receiver would have to replace its staged records with their sums once the origin's cuts resume, and keep the records as backfill. A net change can only start at the end of a stream today, so that
changes the stored state of a stream. It would also remove the step beside another shard's net change, which a cut cannot divide without splitting a transfer.

**Net changes of several origins in one cut.** The planner could adopt one origin's net change per cut only if that origin's floor needs none of the others. After one partition, each peer's marker past its floor covers the other peers up to about the same
time, which is inside their net changes. A cut there would split their transfers, and `excludeSplitNetChanges` rules it out. So peers that stayed connected to each other share one cut, and only a smaller limit on each bounds it. This is an argument from the code; nothing was built.

**Cost.** Replication is limited to about 2 MiB per origin, shard and round of a cut. A region without cuts holds fewer copies of the others' newest payments.

**Tests.** `TestBacklogOfAnOriginWithoutCutsIsAppliedInParts` and `TestRegionWithoutCutsStopsStagingAndTakesANetChange`. Drawn runs of the simulator use parts of 16 KiB in half of the seeds.
The first test also expects the failure that the backlog is not netted. Its application at once beside another shard's net change has no test.
