# A feed for warehouses

## Problem

One cursor read the whole feed, on the leaders, at two file reads per posting. A consumer could not tell when a day was complete, and after any restore it had to read the whole history again.
The target is eight partitions that together read 180,000 payments/s, on one-core machines whose leaders are at their limit. With four shards, that is 45,000 changes per second and shard, so
one follower's budget of 15% allows 3.3 µs per change.

## Partitions

| Option | Result |
| --- | --- |
| A partition is a set of shards | Not built. Its number would be limited by the shard count, and a split would move accounts between consumers. |
| The hash modulo N | Not built. Every partition would read every shard. |
| A range of the hash that also selects the shard | Chosen. A partition reads only the shards that overlap it, and a split changes nothing for it: both halves continue at the parent's position. |

A partition that is narrower than a shard still decodes all of that shard's postings, and hashes the ID of each listed one. It describes only its own, and bypasses the cache of the whole feed.

## Cost

Pages are delegated to a follower like those of [accounts](balances-at-a-time.md#followers). The leader keeps a page of at most 128 postings, so polling an idle feed takes one call as before. If a shard has several
partitions, they alternate between its two followers.

`BenchmarkWarehouseReads` with 10 million accounts gives the CPU time per transfer, on a loaded machine whose speed varied by a third between runs:

| Code | Whole feed, µs | Half of a shard, µs |
| --- | --- | --- |
| A sequential scan instead of two reads per posting, one run | 2.5 | 3.2 |
| The IDs of a batch loaded together, one reused message, payments encoded into shared buffers, one run | 1.8 | 1.9 |
| Only the rows of listed postings prefetched, three runs | 1.3 to 1.5 | 1.7 to 2.2 |

The last step is within the noise for half of a shard. What remains is two cache misses per transfer, and the strings of its description. An encoder that skips the message would repeat the rules of every kind of change.

## Final time

At the end of a shard's log, the final time is the lowest component of its cut, or the start of a gap that backfill has yet to fill. The cut alone is wrong during backfill, since those postings arrive after it.

A reader that is behind needs that time for its own position. The [time marks](audit-at-a-cut-off.md#finding-the-start) now store it, so it lags by at most a sixteenth of the reader's backlog. Without them, it would stand still until
the reader had caught up. The merge lowers it below every change that it leaves for the next page, and the cursor carries the highest so far, since replicas differ in their marks.

## Rewinding

| Option | Result |
| --- | --- |
| The last position that survives | Not built. A restored region rebuilds its order of arrival, and a consumer that changes its region has no position there. |
| A list of the lost changes | Not built. Nothing that survives knows them. |
| A time | Chosen. Up to its final time, a consumer has exactly the region's changes. Up to the start of the lost and summarized periods, a restore has changed none. The earlier of the two is valid in every region. |

The restore records that start as `unchanged_until`. The existing `after` is too late if a period is summarized, since a peer's net change counts as having it. A cursor names the last restore of each region, so only
later restores count. Their sum, which it had before, cannot tell which those are.

A replayed closure or change of rights regions keeps its original time, which decides between concurrent ones. These are the only changes that can follow their final time. Dating them at their replay in the feed would break the consumer's rules for them.

## What failed

No random restore of 30 noticed a rewind that ignored the lost or the summarized period. An isolated region's final time stops where its lost period starts, so the cursor alone gave the right answer.
The periods matter once the region has healed, or when all regions return to a backup. Two scripted runs now set that up.
