# Retiring a region

## Problem

A region that was closed down kept its rights, its IDs got no answer, and no statement became final again. Retiring one must lose no right and decide no ID twice, under a crash, a partition or a
destroyed region at any step.

## Design

[The last section](#the-rules-in-full) has the protocol. Every condition of the command is a fact about committed state that stays true, so it keeps no state, and a stale status is harmless.

| Question | Options | Choice |
| --- | --- | --- |
| How the rights leave | The successor collects the final shares | Rejected. It needs a new kind of posting, and the rights would be unusable from the stop until the collection. |
| | Ordinary grants, in paced passes | Chosen. Net changes, restores and audits know them already, and nearly all move before the commit. |
| Who decides the region's IDs afterwards | Nobody: retries are answered, and new IDs rejected | Rejected. A refund's limit, a freeze and a retry of a write that never arrived all need a decision. |
| | The successor continues the region's stream | Rejected. A shard would have two own streams, in every cut, restore and backup. |
| | The successor's stream, under inherited names | Chosen. Only the lookup and the rendering of a name change. It costs one index lookup per region, and only for those IDs. |
| Open holds | Move them to the successor | Rejected. The held amount, the deadline and the follow-ups are the state of one stream. |
| | Wait for them | Chosen. Its price: a hold with a long timeout delays the commit until it is voided. |
| Where the state is kept | In the region's membership | Rejected. Only that region commits it, and a restore must change it while the region is down. |
| | In a lifecycle that merges by generation, rank and version | Chosen. A commit supersedes a concurrent abort, and a restore supersedes the commit. |
| How the stream ends | A final record, or a clamped cut component | Rejected. Shards would end at different cuts, between which a transfer can fall. |
| | A final cut, marked in the coordinator's log | Chosen. A leader with an outdated configuration adds no cut either. |

A restore of the retiring region returns it to draining, since a replay writes and borrows. So does a restore of any region while it is sealed, since its final cut may depend on lost postings.

## Testing

The simulator's operator uses the command's planner, but also commits before the drain has ended and during partitions, aborts, restarts, and gives each change to one node. It found that a region which
had not heard of the end answered stale reads of IDs that its successor had decided since. So a region answers nothing from the seal on, which it has committed before the successor can start.

700 seeds with `--retire-region` and all faults, on four successive builds, found [a stall](bugs/sealed-region-stalls-on-net-change.md) and
[an unrelated wrong answer](bugs/peer-lookup-misses-late-transaction-part.md). The last 160 ran with both fixes, and passed. A scripted run after a split found that the other half's holds, which stay in a
shard's schedule until their deadlines, counted as open.

Seed 23125 at `85bf2b2a` timed out on seven holds of repeated messages, which the operator cannot void. Their region had restarted without agreed time after a suspension of 11 minutes, so they were
postponed by that much, as [documented](../docs/guarantees.md#clocks). The simulator's 30 s now start at the end of such a postponement. It is longer than necessary if other regions had already raised
the timestamp from which the deadline was computed. Shortening it changes an apply rule, and was not tried.

On a dev cluster of three regions with 10,000 accounts and 500 payments per second, the command took about 3 s for a region that had drained before.

## Left open

- A region whose archive has [incomplete filters](bugs/successor-misses-old-archived-id.md) from below cluster version 5 is refused as a successor, and not repaired.
- A region that is lost for good must be restored on temporary hosts before it can be retired.
- The simulator has run 700 seeds, not the 10,000 that were asked for.
- The pace of the drain is a constant, and has not been measured on real one-core machines. In the simulator's model of them, with three regions of one shard at 9,000/s, 42,554 grants in 12 s raised the local p99 from 14.5 to 15.0 ms, in one seed.
  `on_time_share` fell from 0.991 to 0.820, since that run leaves the retiring region its clients, whose debits must borrow.

## The rules in full

The command takes a step only once all shards of all regions have committed the last.

1. **Draining.** Its shards create no holds, and grant their shares to the accounts' homes in paced passes. The rights policy of every region treats it as its successor.
2. **Stopping.** No other shard raises its shares, and one of its own decides no write once it has no open hold. A last pass, at a cut that covers every earlier grant, finds no share.
3. **Sealed.** Its coordinator commits a final cut, and its replicas answer no request.
4. **Retired**, once every other shard has applied that cut and stores its records. It no longer counts for barriers, clocks, witnesses, mirrors or final statements.

The successor posts the retired region's IDs in its own stream, under **inherited names** that include the prefix. A lookup of such a name searches the streams of the retired region and
of all successors, so each ID is still decided once.
