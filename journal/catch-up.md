# Catch-up by net changes

## Problem

Ten minutes at 60,000 payments/s leave 36 million payments to merge, and balances must agree 5 s after the heal. With 12
shards that is 6 million postings and 380 MB per shard, and a one-core node holds three replicas.

All figures are single runs on a 32-core machine that other jobs shared, at load averages of 25 to 140. docs/catch-up.md
has the table and the plot.

| Payments to merge | Replay | Net changes | History after net changes |
| --- | --- | --- | --- |
| 0.2 million | 1.66 s | 1.65 s | 5.9 s |
| 1 million | 3.57 s, 4.34 s | 2.07 s | 21 s |
| 3 million | 11.29 s | 1.87 s, 1.83 s | 36 s, 59 s |

Replay costs about 3.4 s per million payments, so 36 million would take two minutes. Replay wins for short lags: the
balances take as long, and the history is complete at the same time. It is also several times faster for the history
alone, because it is not paced, which is why it raised `local_p99_ms` to 140 ms at 0.2 million where net changes left it
at 32 ms. The threshold of 512 KiB per shard and origin is not the crossover in time. It bounds what one cut applies in
one step to about 8,000 postings per origin.

Runs in which the machine was already overloaded at the heal took 8.36 s (1 million) and 6.06 s (3 million) with net
changes, and 11.44 s (3 million) with replay. The first of them predates the fix for starvation below.

## The design, and how it differs from the first plan

The plan was a net change per range of *timestamps* between two cuts, the same on all shards, with boundaries that the
origin chooses. Shards would have to agree on boundaries, and the coordinator would need a causally closed set of them
across origins, which independent boundaries do not guarantee.

Instead a net change covers a range of *stream offsets*, chosen by each shard's sender alone, and is staged like one large
posting. Netting by offset carries half a transfer only if a cut splits it. So each shard reports the floor of its staged
net change, and the planner avoids the timestamps between the last plain marker and that floor. The records that follow the
range flow normally, so every later timestamp is available, and the usual adoption rule finds a common one.

That leaves one way to get stuck: the source disappears, and the other regions' cuts depend on a timestamp inside the
staged range. A staged net change therefore has to be revocable, although the coordinator may already have planned with
it. A counter in the cut does that: a cut that raises it discards what is staged, and the planner ignores reports from
before it.

| Option | Why not (by reasoning, not built) |
| --- | --- |
| Keep the history contiguous, and send live traffic as net changes too until it has caught up | No gaps in the logs, but every cut for minutes needs agreed boundaries, and snapshots must undo net changes. |
| Send each origin's absolute contribution per account | No ranges and no overlap, but 25 words per account in place of 5. |
| One arrival per netted account | Images and snapshots would need no change, but it writes 18 bytes per sum, and all before the cut completes. |
| Look sums up in an overlay on every read | Folding the account's block on first use leaves one representation, so no reader knows about net changes. |
| Subtract an overlap inside the state machine | One unbounded step on every replica. The leader does it in steps before proposing. |
| Undo a net change for an older snapshot | Only reads in flight at that cut need it. They fail with a retryable error. |
| Sum openings and freezes | They are not additions. Carried verbatim, they are ordinary arrivals, so recovery needs no second path. |

## Model

`internal/model` has 3 regions, 2 shards, delayed and reordered reports, coordinator restarts, clock steps and partitions.
It includes three rules that differ from the starting design: barriers and snapshots use the newest own posting in place of
the clock, cuts are made only on demand or when idle, and snapshots are undone from the arrivals. It was written before the
implementation. 100,000 runs passed, with 160,733 net changes applied, 391,088 discarded, 236 with an overlap, 80,956
snapshots and 53,190 barriers. It has no Raft, crashes, openings, holds or tokens, which are left to the simulator.

All 17 mutations fail. Those of catch-up:

| Rule removed | First failing seed | Failure |
| --- | --- | --- |
| A cut does not split a net change | 5 | wrong shares |
| Staged net changes can be discarded | 17 | connected regions stop converging |
| Reports from before a discard are ignored | 1 | wrong shares |
| Net changes are relayed | 92 | connected regions stop converging |
| The overlap of a relayed net change is subtracted | 583 | wrong shares |
| A relay nets only what it has applied | 92 | connected regions stop converging |
| Backfill changes no share | 5 | wrong shares |
| A snapshot is not undone across a net change | 47 | wrong snapshot |

The dependency check is the hardest mutation to expose, at seed 2,614. The strict clock advance has no mutation here.

The simulator passed 1,000 seeds on successive versions, with thresholds from 64 bytes up. The last 300 applied 7,136 net
changes, discarded 1,602, relayed 407 and subtracted 698 overlaps. They had 59 crashes and 78 partitions aimed at a
transfer, a staged net change, a fold or a backfill. It catches five planted catch-up bugs within 6 seeds.

## What went wrong

- **Backfill batches tied to the simulator's tiny sizes.** 19 of 60 seeds missed the 5 s limit, which the simulator applies
  to the history too. Batches of 128 bytes per 20 ms tick were the cause. They are now 16 KiB everywhere, and the limit stayed.
- **Backfill paced per shard.** At 16 KiB per tick and shard, event loop steps above 2 ms of thread CPU time rose from about
  40 to about 230 per second over 15 nodes, the longest from 6 to 16 ms. The cost grows with a node's replicas, so the budget is now 6 MiB/s per
  node. That lengthened the history of 3 million payments from 36 s to 59 s. The step times were not measured again. In that run, the step that applied net changes took 1 to 7 ms, and once 14 ms for two shards together.
- **Starvation.** Net changes first yielded to live commands as backfill does, so an overloaded shard could
  postpone them forever. This was found by reading the proposer. They now get one batch per entry.
- **The planner's list of candidates** kept the 63 oldest cuts and the newest. If the oldest are below a floor and the newest
  always lacks a dependency, nothing is ever adopted. A full list now drops every second cut. Found by reasoning, and tested.
- **A local p99 of 730 ms** in `circular` just after the heal was not a stall. A router repeats a call after 700 ms, and a
  repetition that found the borrowed rights was answered without `cross_region`. After the fix it was 8 to 12 ms.
- **The tail waited for an acknowledgement** of the net change, a round trip. It now follows at once, and a first status is
  answered at once. With 0.6 million payments, a run before both changes took 2.79 s and one after them 2.19 s.
- **A late duplicate paused backfill forever.** A batch of a finished net change created an empty transfer that never
  ended. That did little harm until backfill was made to wait for transfers; then 3 of 120 seeds never completed their
  history. Empty transfers now expire and do not count.
- **One backfill batch per tick** lowered the rate when ticks were late. One seed took 5.09 s: 2.6 s for the balances, after a
  replaced net change discarded two others, and 2.4 s for the history. Backfill now keeps its rate for up to 20 ms of delay.
  The discard is still for the whole region, and the senders then rebuild on demand.

## Not done

- Noticing a heal within 500 ms at a 250 ms round trip. TCP, TLS and one message need 625 ms; see transport.md.
- Applying a net change's openings in steps.
- Refusing entries only for the accounts that a net change touched. A net change omits accounts whose sums are zero, so it cannot tell.
