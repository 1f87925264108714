# Splitting the shards

## Problem

The shard count was fixed at `init`. A cluster that outgrew it had no way out, since a new cluster loses its holds, history and IDs. A split must not pause a payment for over 1 s, must
survive a crash, a partition or a lost disk at any step, and must leave every backup and every region restorable.

## Design

[The last section](#the-rules-in-full) has the protocol. All shards are halved at once, and both halves continue the parent's logs, keys and archive, so no stored byte is rewritten.

| Question | Options | Choice |
| --- | --- | --- |
| How the child gets its state within the pause | Copy at the split | Rejected. Loading 10 million accounts takes seconds. |
| | A group of its own that follows the parent's log | Rejected. It needs a second snapshot protocol, and a way back when it falls behind. |
| | Learners of the parent's group | Chosen. Snapshots, pacing, lost disks and damaged files all work as for any replica. Its price: a child needs three nodes that do not host its parent. |
| How a lagging learner still gets the first state | The parent retains its log | Rejected. A checkpoint and a restart lose it. |
| | The parent stands still until its child has a leader | Chosen. Entries and snapshots then both lead to that state. A learner that misses it reopens its last checkpoint, and takes a snapshot of the child. |
| Credits in flight | Re-route them | Rejected. A credit has a key but no ID, and a forwarded one could miss its cut. |
| | Drain them | Chosen. It is a two-phase commit: a cut pauses all shards, and the next entry of the coordinator decides. |
| State that is sized by the count | Resize it | Rejected. Every component would need a rule. |
| | End every term | Chosen. A node that learns of a higher count drops its unsent messages, and its leaders campaign again. Envelopes state their count. |
| Postings that other regions made before their split | A split record in each stream, up to which the lower half counts them | Rejected. Net changes would have to end at it, and a restore would have to give both halves the same prefix, also across summaries. |
| | Each half counts those of its own accounts | Chosen. It needs no position in any stream. To a restore, the halves are two ordinary shards whose streams end at different times. |

The audit's totals from before a split cannot be divided by account without reading all history. They stay in the lower half, and only the region's sum is meaningful. So a restore uses
a region's restore points only if all its shards have one from after the same split.

### No summary at a split

A net change's totals and its digest of IDs cover the whole parent. A half that inherited one could neither [be restored from](bugs/restore-counts-inherited-summary-twice.md) nor
[relay](bugs/inherited-summary-not-relayed.md) it. So the command locks each region, by a change of its membership, and only then checks that no shard lacks history or has a staged net change. If one does, it unlocks all and waits.
A locked region's coordinator discards every staged net change, and its peers send it plain records. The lock holds only at the old shard count, so a peer's outdated configuration does not delay the catch-up after the split.

| Rejected, and not built | Why |
| --- | --- |
| A region with a summary postpones its own split | The others have split by then, and exchange nothing with it. Even with a backfill across shard counts, it would be cut off until that ends, and for as long as the origin is. |
| No net change from the placement of the children on | It needs no new state, but the copy takes minutes, and `--prepare-only` any time. A partition in that period would miss the 5 s. |
| The lower half takes all totals | It is right only while neither half has finished its backfill, and leaves both digests with the other half's IDs, which no replay then completes. |

The cost is one change of membership per region. A command that is killed between its first lock and its commit leaves regions that catch up slowly, until it is repeated or aborted.
At first SIGINT and `--timeout` [did so too](bugs/interrupted-split-keeps-locks.md).
From version 7, [a decision owns each lock](bugs/aborted-retirement-commits.md). Below that, a command that overlaps with the commit can still remove one. That region takes a net change only until it learns of the commit, so the relay's guard stays for that case.

The simulator fails a run in which a shard splits without its history. The planted bugs are `split_commits_without_history`, `locked_region_adopts_net_change` and `locked_region_gets_only_net_changes`.

## Measurements

All on a loaded machine.

```sh
go run ./cmd/escrowsim --workload peak --regions 3 --accounts 20000 --single-core --charge-cpu --faults= --duration 5s --warm-up 1s \
  --skip-verification --shards 4 --nodes 12 --rate 12000 --clients 4 --route-to-leaders --split-shards
```

| 4 s that include the copy and the split | `on_time_share` | Local p99 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| Without `--split-shards` | 0.988 | 21 ms | 452 ms | 560 ms |
| With it | 0.902 | 204 ms | 599 ms | 1,146 ms |

From the decision to the last shard's split, a region took 0.11 s. The slowest confirmation took 815 ms. All slower answers, up to 1,395 ms, were refusals that had been waiting for other
regions, and whose barrier started again in the new term.

On real processes, `TestSplitShardsUnderLoad` goes from 4 to 8 to 16 shards in two regions under `card` at 500/s, with an abort and killed nodes, and the checker finds nothing.

One dev cluster had two regions 80 ms apart, with six nodes each on four cores in all, and 100,000 accounts under `retail` at 2,000/s. The command took 3.7 s, and the last replica split 0.24 s
after the first node had the decision. Local payments of that second had a p99.9 of 334 ms, and the slowest of all took 1,350 ms.

About 220 seeds ran with `--split-shards` under all faults, not 10,000. Such a seed has twice the nodes and shards, and takes about four times the CPU time, and up to 3.5 GB.

### At full size

Only separate machines can show the copy's cost and the pause. `8f9e9b5a` ran `peak` at 60,000/s for 200 s on 60 one-core machines, with 40,000,000 accounts, 21,000,000 earlier payments and no archive. Sixty more had been added.
It is one run, without a violation or a false refusal.

| Seconds of the load | Step | `on_time_share` of the 5 s windows | Their slowest answer |
| --- | --- | --- | --- |
| 0 to 15 | | 0.92 to 0.97 | 0.7 to 1.4 s |
| 19 to 163 | Each shard's 2 GiB are copied three times | 0.89 to 0.96 | 0.8 to 2.7 s |
| 163 to 167 | The commit and the split | 0.83, 0.90 | 3.3 s |
| From 170 | | 0.93 to 0.96 | 0.8 to 1.7 s |

The run does not say whether the slowest answers were refusals. Afterwards, 324,000/s for 20 s had 307,700 confirmed per second and 0.842 on time. The median shard had 5% late, against 2% in a run at 180,000/s before, but one had 90% and a queue of 7 s.

## What failed

- A cached rewind of the audit survived the split, and so did an overdue hold of the other half, which the leader then tried to void forever.
- The other half's rows miss its new postings, so their shares can be negative. Images rejected that, and a rebuild took their grants for those of a replaced region.
- A restore ranked an empty replica, with term 0, as a backup. A child that was lost before its first entry showed that.
- The added nodes are spares until the children are placed. In a rehearsal, the coordinator was moving a slow node's replica to one, and the command failed. It now waits for such a move.
- A child counted as ready only once it had summed what a cut-off peer lacks. That sum could wait for an opening from a region that had already split, so the last region never did (`--split-shards --seed 244` at the time).
- While two regions have different counts, they drop each other's messages, and a request was repeated only after 450 or 700 ms. A leader now repeats them at a peer's first status.

## What is missing

- Each half keeps the other's history from before the split, and [a stub](split-memory.md) of each of its accounts.
- **A payment that waits for another region can take over 1 s.** Its borrow or barrier is volatile state of a term, and starts again once both regions have split.
- The replicas of a child are not compared with the parent's by fingerprint until they have split.
- A backup directory from before a split restores, but cannot be extended.

## The rules in full

A split halves the range of hashes of every shard. The lower half keeps the shard's number and group. The upper half, its **child**, gets that number plus the old count. Both continue the
parent's logs, account keys and archive, and treat the other's accounts as **foreign**: those keep their keys, and count for nothing. In the background, each replica reduces them to **stubs** of 16 bytes.

1. Each region places the children. Their replicas are **attached**: they are learners of the parent's group.
2. Each region is [locked](#no-summary-at-a-split), and the configuration commits the new count. Each region then goes on alone.
3. Once two replicas of every child have caught up, the coordinator commits a cut that **pauses** the writes of every shard. When all credits have arrived, it commits the split. Otherwise
   its next cut ends the pause after about 0.5 s.
4. A node that learns the new count ends the terms of its leaders. Messages state their sender's count, and those of another count are ignored, also between regions.
5. Each parent commits a **detach**, at which the attached replicas start the child's group. The parent commits nothing more until that has a leader.

Both halves receive what other regions had posted before their own split, and each counts the postings of its own accounts. A restore rebuilds them like any two shards, from
their own streams or an ancestor's.
