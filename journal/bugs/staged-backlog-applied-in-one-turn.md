# Healthy shards applied their whole staged backlog in one turn

**Found by** a model that did not write the code, pausing one shard under load. After its return, a healthy shard took no deposit for 5 s at 8 million staged
postings, in the same region or in any other.

**Cause.** Without cuts, streams kept flowing and were staged. The planner divided only backlogs of up to 2 s, so one cut read and applied all of it.

**Fix.** A shard whose own region has had no cut for 2 s stops subscribing once it has staged the threshold of a net change. It then catches up as after a partition.

A shard that has staged over 2 MiB of an origin reports the timestamp up to which the next cut should go, and the planner obeys the lowest (cluster version 5).
The stream of an origin without cuts has no markers, so each part would scan the whole backlog for late credits. A volatile index of each block's timestamps avoids that.

**Second fix.** That left the backlog of an origin without cuts staged without a bound, and applied at once beside another shard's net change. Such an origin now
[suspends its streams](../shard-outage.md).

**Not built.** Steps of a fixed duration would make a long, nearly empty backlog slow.

**Net changes of several origins in one cut.** The planner could adopt one origin's net change per cut only if that origin's floor needs none of the others. After one partition, each peer's marker past its floor covers the other peers up to about the same
time, which is inside their net changes. A cut there would split their transfers, and `excludeSplitNetChanges` rules it out. So peers that stayed connected to each other share one cut, and only a smaller limit on each bounds it. This is an argument from the code; nothing was built.

**Cost.** Replication is limited to about 2 MiB per origin, shard and round of a cut. A region without cuts holds fewer copies of the others' newest payments.

**Tests.** `TestBacklogOfAnOriginWithoutCutsIsAppliedInParts` and `TestRegionWithoutCutsStopsStagingAndTakesANetChange`. Drawn runs of the simulator use parts of 16 KiB in half of the seeds.
The second fix has `TestShardOutageLeavesOtherRegionsABoundedBacklog`.
