# Catch-up by net changes

## Problem

Ten minutes at 60,000 payments/s leave 36 million payments to merge, and balances must agree 5 s after the heal. With 12
shards that is 6 million postings and 380 MB per shard, and a one-core node holds three replicas.

All figures are single runs on a 32-core machine that other jobs shared, at load averages of 25 to 140. [Full size](#full-size-on-one-core-machines)
has the later work.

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

`internal/testtools/model` has 3 regions, 2 shards, delayed and reordered reports, coordinator restarts, clock steps and partitions.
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

## Full size on one-core machines

With 40 million accounts and a 10-minute partition under load, balances took over 13 s. The guess was that the saturated
leaders had no CPU for encoding. That was wrong. Log lines for each phase showed it on one shard of the full size: 15
one-core machines, 10 million accounts, `ap` isolated. Each column is one run, in seconds after the heal at `ap`'s leader.

| | First version | Runs, and the new transport | Also paced |
| --- | --- | --- | --- |
| Load and partition | 15,000/s, 480 s | 30,000/s, 300 s | 30,000/s, 300 s |
| Net changes received, MB | 24 | 30 | 29 |
| Its own four are encoded | 0.68 to 1.32 | 0.42 to 0.65 | 0.37 to 0.55 |
| The last one is received | 12.86 | 2.19, and again at 3.12 | 3.00 |
| It is staged | 12.88 | 5.80 | 3.37 |
| The cut is applied | 14.15 | 6.38 | 3.58 |
| Elections | 2 | 2 | 0 |

30,000/s is twice the peak of one shard, and saturates the leaders.

- **Eleven of the 14 s were TCP.** `ss` showed the new bulk connection's receive window stuck at 86 KB, or 0.45 MB/s at 180 ms.
  With 60,000-byte packets the kernel's autotuning did not grow it. transport.md has the fix. A 1 s resend timeout then queued
  the whole window a second time; it now grows with the size.
- **Sending everything at once caused an election.** 53 MB crossed the leader's one core in a second, and its Raft messages
  did not get through for 0.8 s. The next leader received everything again. The window is now 2 MiB or a fifth of the size,
  with early acknowledgements. That delays the last byte by 0.8 s, but staging runs alongside. A leader also no longer hands
  back to the preferred one during a transfer.
- **Staging by ticks was slowest where it mattered.** A saturated leader's ticks are 35 ms apart, so 512 KiB per tick gave
  about 10 MB/s. It is now 32 MiB per second of elapsed time, which is also gentler on a fast machine.
- **The tail stalled the shard** for 1.27 s after the 13 s transfer, and for 0.58 s in the second run. One cut applied all of it.
  The planner now stops that cut at the floor, and takes the rest in steps over 400 ms. The last step of the table fell to 0.21 s.
- **The rights policy folded an account for every remote debit**, 1.0 of the leader's 4.6 s of CPU in the 10 s after the heal.
  It now reads the stored share, which may be stale for a few seconds.

The window, the staging rate, the tail and the policy's reads changed together between the last two columns. Their rows
tell them apart only roughly.

### Sorted runs in place of an array of sums

The first builder kept 8 bytes per account and a map for the other cells, and encoded them after the heal, once per peer.
The second keeps encoded runs and merges them, like a log-structured merge tree, so the heal only copies them. A receiver
subtracts an overlap by appending a run. `BenchmarkCatchUp`, 3 million transfers between 3 million accounts, one run each:

| | Array | Runs of varints | Runs of Golomb codes (kept) |
| --- | --- | --- | --- |
| Summing during the partition | 2.1 s | 3.8 s | 6.6 s |
| After the heal, per peer | 110 ms | 11 ms | 8 ms |
| Size | 9.1 MB | 9.8 MB | 7.0 MB |
| Folding | 140 ms | 101 ms | 147 ms |
| Replay of the same 378 MB, as a measure of the machine's load | 5.2 s | 2.8 s | 3.9 s |

A byte crosses the receiving leader's network three times and its disk twice after the heal, so size was preferred to the
cost of summing. That cost falls on [a relay](#a-heal-through-a-relay) too.

### Elections at the heal

The paced version then failed on 60 machines: 26 s with `ap` isolated and 54 s with three groups, with no other violation.
Seven of the 40 leaders were replaced within 2.2 s of the heal, six of them in its first second; those had stalled for
about 400 ms, for a reason that was not found. Only the leader kept the runs, so each successor summed ten minutes of its stream, for one
peer after another, on a saturated core: 1.2 to 9 s per peer. One such shard holds back its whole region.

Five changes followed, measured only together:

- Every replica keeps the runs. Followers have the CPU to spare.
- The net change's ID is in its header, so a new leader resumes from the committed part.
- Followers wait 800 ms for a silent leader while a net change arrives.
- The additions are bit-packed.
- Debits that wait for the catch-up are reviewed every 225 ms, not at every cut. That was 10 to 16% of a leader's CPU.

The next runs took 3.6 s and 3.8 s. The second again had two elections at the heal, and each had lost a machine.

On 245 machines, with ten of them destroyed, the heal itself took 1.4 s and balances agreed 4.1 s after its end. Two of those
seconds were a discard of all 64 net changes staged in `ap`. No relay or replacement appears in the logs, so most likely a
stalled leader took its source for lost. The source must now be lost for 1.2 s.

That guess was at best incomplete. The next run on 245 machines, at 300,000/s, took 5.4 s and discarded in three regions. Fourteen
leaders were replaced within 1.2 s of the heal. A new leader at the origin sent its own net change before it heard that its predecessor's
was staged. It then sent the tail, but a slow receiver needed 640 ms to commit that, and asked for the discard after 500.
A receiver now waits up to 5 s if its link to the origin works and the tail fits the window. The simulator reproduced the discard
at three disk delays, one of them through a relay's net change, which the first version of the fix missed.

On 485 machines at 400,000/s, the links then healed over 2.3 s and balances agreed after 4.4 s, with no discard. That run had no
election at the heal, so it does not test the fix. 93 of its net changes were sent by a relay whose links healed first.

A review of these changes found that an error in staging could hang the event loop, and that a transfer whose origin had
been restored would pause backfill indefinitely. Both are fixed and tested.

### Cuts with a common limit

Pacing the tail changes step 2 of cut adoption: the coordinator may lower all components of the adopted vector to one
timestamp, at or above the floors. That is safe because a posting's timestamp exceeds every component of the cut that its
shard had applied. The model now records that cut with each posting and checks it wherever the posting is applied.
100,000 runs with random limits passed, and limiting one origin alone fails at seed 0.

The first two versions of this check passed 100,000 runs too, but so did the mutation for 20,000: limits were drawn only in
the random phase, where few cuts adopt anything new. They are now drawn in the first half of the settling rounds as well.

## A heal through a relay

If only the link between `ap` and `eu` heals, `eu` relays three origins to `ap`, and `ap` to three regions. It summed all six on
demand. In the first run below, the three backlogs took it 6.7 s, and each copy of `ap`'s net change another 0.6 s.

```sh
REMAINING_FAULT="partition ap us,sa,af" RATE=20000 PARTITION=150 AFTER=15 DEV_FLAGS="--shards 1" \
  scripts/bench-catch-up.sh --accounts 3000000 --audit-interval 0 --settle-timeout 3m
```

This is the backlog of one full-size shard, made at four times its peak rate. The whole cluster ran on six cores of a shared 32-core
machine, which it overloaded: every report was marked invalid, and `local_p99_ms` varied too much to compare. The versions
alternated. No run had a violation or an unknown outcome.

| | On demand | Kept ready |
| --- | --- | --- |
| Seconds until the balances agree | 10.55, 14.48, 12.69 | 2.34, 3.59, 1.61 |
| `cpu_us_per_payment` | 209, 213, 213 | 206, 207, 210 |
| `local_p99_ms` of the whole run | 297, 417, 432 | 340, 2,574, 115 |
| `on_time_share` | 0.63, 0.54, 0.66 | 0.52, 0.38, 0.78 |

Two changes, measured together; the phases above tell them apart roughly:

- **The relay's leader sums during the partition.** I had assumed that this needs more replicated state. But once a peer's marker
  shows a timestamp of an origin above the last marker here at some earlier time, the peer has all that this shard had then. Every replica
  tracks that bound, so a leader elected in the partition knows where to start. In a 30 s profile of `eu`'s leader, the summing took
  2.4% of a core, or 6.3% of its CPU time. Followers do not sum, because a one-core node has three replicas and would pay three times that.
- **A stored net change is copied run by run.** It was decoded, sorted and encoded again for each peer.

The simulator passed seeds 1 to 600 with both. They relayed 1,061 net changes, and used sums that were kept ready 459 times.

### A relay that restarts

That design missed the 5 s whenever the relay's leader had restarted during the partition, or was elected late in it. I had left that as a stated limit, but
a rolling restart during a partition is ordinary. Three changes, measured together:

- The bounds are in the checkpoint, and advance at each cut. That is three numbers per peer and origin, and no new command.
- Followers sum too. A replica of a connected region then keeps four ranges, as one of the isolated region already did. One function now keeps all ranges.
- Leadership returns to a restarted preferred leader later, by an estimate of its rebuild.

The command above, with `RESTART` and `RESTART_LEAD`. `4ba55fe` and `e78cd91` alternated on an idle AMD EPYC, with the four cases side by side on 8 cores each.
No run had a violation. The cases tell the changes apart: the first needs the bounds, the second also the followers' sums, and the third only the later handback.

| Heal | Restarted before it | Seconds until the balances agree, before | After | `cpu_us_per_payment`, before | After |
| --- | --- | --- | --- | --- | --- |
| Through `eu` | All of `eu`, 45 s | 7.56, 5.70, 5.31 | 1.72, 1.67, 1.52 | 244 to 248 | 255 to 259 |
| Through `eu` | `eu-1`, 8 s | 8.09, 6.15, 5.16 | 1.51, 1.62, 1.41 | 242 to 247 | 255 to 259 |
| Direct | `ap-1`, 8 s | 1.65, 1.54, 5.38 | 1.42, 1.68, 1.47 | 237 to 240 | 247 to 250 |
| Direct, from groups of two and three regions | None | 1.80, 1.12, 0.99 | 1.12, 1.07, 1.27 | 243 to 250 | 257 to 261 |

The cost is 3 to 7% of CPU time during a partition. These clusters were nearly saturated, and `on_time_share` fell by 1 to 3 points in seven of the eight pairs of the
last two rounds; the host disturbed the first round's baseline. A promise outweighs that. The cost on 60 one-core machines, whose leaders are saturated, was not measured.

Two reviews by models that did not write the change found:

- **False alarms after an upgrade.** Replicas whose checkpoints lacked the bounds derived different ones, and the replica comparison hashed them. It now omits them.
- An unknown bound made a replica sum the whole history, and the handback delay could grow faster than time passed. Both are fixed, without a test of their own.
- Not fixed: a stall of 100 ms restarts the handback delay, so a saturated node may not lead again until the heal. A range stays in memory while its origin is down.
  No test covers the pause of a relay's summing while net changes arrive.

On 15 one-core machines with one shard replica each and 5,000,000 accounts, with 4.5 million payments to merge (7,500/s for 600 s) and a power loss of `eu`'s leader 148 s before the heal, **the first run still took 5.8 s**. The sums were ready. But `ap`
wrote its net change to a bulk standby that the restarted node no longer had, and resent it only after a timeout. I had noted that loss in transport.md without computing its cost.
It also affected direct heals. The transport now queues such frames again. In the second run the restart came 145 s before the heal. One run each, in seconds after the heal:

| | `bede2be` | `6541b4f` | `6541b4f`, with both leaders restarted 10 to 15 s before |
| --- | --- | --- | --- |
| `ap` sends its net change | 0.51 | 0.51 | 0.42 |
| `eu` starts to receive it | 3.68 | 1.37 | 1.08 |
| `ap` has applied the other four | 2.31 | 2.19 | 1.77 |
| All balances agree | 5.8 | 2.8 | 2.9 |

### A relay that restarts just before the heal

The [independent check](independent-check.md#the-check-at-c196b28) restarted all of `eu` 5 s before the heal, so that its leader had almost no sums. **Balances took 6.12 s.**
Merging was 60% of the summing, because the sort buffer is sized for steps of 1 ms. While a peer waits, steps are long anyway, so that buffer is now eight times larger.
Summing 52 MB of debits on 1 million accounts, three times each, not alternately:

| Buffer, additions | Sort | Milliseconds | Net change, MB | Seed 99021, seconds |
| --- | --- | --- | --- | --- |
| 4,096 | Comparison | 739, 759, 752 | 2.06 | 6.12 |
| **32,768** | **Comparison** | 361, 289, 277 | 2.46 | 4.95, 4.19, 4.28 |
| 131,072 | Comparison | 268, 280, 282 | 2.45 | |
| 4,096 | Radix, on a busy machine | 514, 492, 528 | 2.06 | |
| 32,768 | Radix, on a busy machine | 211, 253, 291 | 2.46 | |

The chosen row is `77f523b`, on 16 cores. The margin is thin, and a slower machine or a longer backlog would exceed 5 s. `5284199` has the radix sort, and keeps the leader from also summing its ready ranges
meanwhile. It was reverted only because its effect on convergence was not measured, and the check and the seeds ran without it. Only stored sums would remove the
dependence on the backlog.

## Stored sums

Each replica now writes its runs to a file, as an encoded net change, whenever the postings since the last time are four times its size. No checkpoint
names the file. Its two cursors have the stream's running hashes, and its records their own, so a stale or damaged one is ignored, and needs no repair.
Faster summing was not built: it would still read the whole backlog, from a cold disk after a power loss.

Fifteen nodes pinned to one core each held 10 million accounts and a backlog of 500 MB. All of `eu` and `ap` were killed 30 s before a heal through `eu` only.
Balances agreed after 2.9 s. That is one run of `0b82543` on an overloaded machine, stopped before its verification, and there is no run of that size without the file.

A follower now reports whether it has its sums and its payee table. That replaced the estimate of the rebuild, and the rule against moves for speed in a partition.

## The first seconds after a heal

With a backlog of 606 MB, the first five seconds had 0.96, 0.55, 0.78, 0.98 and 0.92 on time, at a load average near 50. The transfer was the suspect, but folding was the
largest cost. The rights policy reviews every account with a recent posting, and reading one folds a block of every run of every net change.

| Seconds of the leader's CPU in the 10 s after the heal, one run each | Before | After |
| --- | --- | --- |
| Folding on demand, which falls mostly into the first seconds | 0.76 | 0.38 |
| Folding in the background | 0.27 | 0.38 |

Reviews of ordinary accounts now wait for the fold, and a block's rows are prefetched. The two were measured together. The machine was too busy for a second
`on_time_share`. A debit cannot skip the fold when the stored share suffices: runs may cancel each other, so a partly folded share can be too high.

## One budget for recovery

Staging, three kinds of summing and the resends to a new leader each had a rate per tick. They are now steps of one budget of 50%, which keeps its share when ticks are late.

Cuts keep their two paces. One rule for all backlogs, a fixed fraction per cut, would take dozens of cuts after a clock step or an idle hour. A window in bytes would cap
the throughput of bulk loads. Neither was built.

Lines that define a named duration in the server were 139 at `99caaee` and 189 before this work. These changes removed three, and seven rates per tick, but added two; the re-creation of replicas added four. The aim of halving them is missed.

## Ten minutes after the one-commit confirmation

[performance.md](../docs/performance.md#catch-up) has the figures of this run of `cb7e661`, on 60 one-core machines. **Its first 5 s missed the target.** The run predates
the cheaper fold (`5bd3a4c`) and the budget for recovery (`09244dc`) of the last two sections, whose effect at this size is not measured.

| Second after the heal | Last before | 1st | 2nd | 3rd | 4th | 5th | 6th | 7th |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `on_time_share` | 0.961 | 0.810 | 0.635 | 0.712 | 0.782 | 0.903 | 0.939 | 0.978 |
| `local_p99_ms` | 52 | 176 | 2,654 | 1,277 | 200 | 173 | 110 | 30 |

The command that healed the links took 0.7 s. Times run from its middle, and compare the clocks of different machines. The nodes' logs show:

| Seconds after the heal | `ap` | The other four regions |
| --- | --- | --- |
| Net changes received per shard leader | Four, 23 MB together | One, 4 MB |
| Its own are encoded | 0.24 to 0.54 | 0.27 to 0.51 |
| The first bytes arrive | 0.72 to 1.38 | 0.52 to 1.18 |
| They are received | 1.20 to 2.19 | 0.74 to 2.02 |
| They are staged | 1.40 to 2.27 | 0.80 to 2.04 |
| They are applied | 2.35 to 2.39 | 1.59 to 2.08 |

- No shard changed its leader in the first 5 s, and no net change was discarded, relayed or sent twice. `ap`'s coordinator had an election at 0.1 s, and
  returned to its preferred leader at 4.8 s.
- `ap` has a fifth of the payments, and had over half of the late ones. In the report's two 5 s windows from 2 s before the heal, its shards had 0.43 to 0.72 and then 0.40 to 0.92
  on time. One shard of `us` had 0.63 and 0.82; its leader was slow before the heal too, and handed over to a faster replica at 7.9 s. The other 15 had at least 0.82 and 0.94.
- Two shards of `ap` had their longest gaps of the run while their net changes arrived: 526 ms from 1.0 s, and 318 ms from 1.3 s. Those gaps do not explain latencies of 2.7 s.
  Retries may: the run had 7,613 overload rejections and 4,646 timeouts, but the report does not say when.
- The 4th and 5th seconds come after the last net change was applied, so the transfer is not the only cause. They fit the [folding](#the-first-seconds-after-a-heal), but no profile was taken.

The 600 s of the partition had 0.968 on time, and the backfill after the first 5 s had 0.980. After the load, `convergence_seconds` was 12.4, which includes one audit per region.

## Earlier runs

### On a dev cluster

![Convergence time against backlog, for net changes and for replay](catch-up.svg)

`RATE=50000 PARTITION=60 AFTER=10 scripts/bench-catch-up.sh --accounts 1000000` isolates `ap` under `peak`, and heals it with
3 million payments to merge while the load continues. Commit `dfce891`, on the [idle machine](../docs/performance.md#method). Balances agree once
every shard has applied a cut of every other region that is newer than the heal.

| Figure | Three runs | Three groups, one run |
| --- | --- | --- |
| Seconds until the balances agree (target 2) | 0.91, 0.84, 0.84 | 0.95 |
| Seconds until the history is complete; the load ends after 8 | 39, 38, 38 | 35 |
| `local_p99_ms` of the median second of the partition | 16, 16, 15 | 20 |
| The same in the first whole second after the heal (target 30: **missed**) | 79, 82, 66 | 90 |
| The same in the worst later second | 55, 20, 22 | 23 |
| False refusals in that first second, which starts 0.2 to 0.4 s after the heal | 26, 0, 0 | 0 |
| Later false refusals, unknown outcomes and violations | 0 | 0 |

Backlogs of 0.2 and 1 million payments took 0.83 and 0.80 s. The plot's replay line is an earlier build with
`Tuning.NetChangeThreshold` out of reach, on a shared machine, and includes 0.8 s to reconnect. With net changes, that build took 1.8 s
after 10 minutes of `circular`, and 2.6 s for 0.6 million payments with every link at 250 ms, 1% loss and 200 Mbit/s.
A heal is noticed in 0.39 to 0.45 s at a 250 ms round trip, or in 0.65 to 0.85 s without a
[standby connection](transport.md).

### On one-core machines

On 60 one-core machines with 40,000,000 accounts (`976f441`, one run), `ap` was isolated for 180 s at 60,000/s. Every node's lag was under 2 s
1.0 s after the heal was observed. The first 5 s had 0.944 on time (target 0.95), and the history took 162 s, the last 50 of them without load.

The runs below predate [the one-commit confirmation](one-commit.md), and the followers' summing for relays.
On [one-core machines](../docs/performance.md#many-machines) with 40,000,000 accounts, one run each, with the load continuing. Times run from the
first UDP probe that crossed a healed link. No run had a violation or an unknown outcome.

| | 60 nodes, `ap` isolated | 60 nodes, three groups | 245 nodes, `ap` isolated | 485 nodes, `ap` isolated |
| --- | --- | --- | --- | --- |
| Commit | `be08ff6` | `be08ff6` | `5fd68c1` | `d35097b` |
| Load and partition | 60,000/s, 600 s | 60,000/s, 600 s | 300,000/s, 125 s | 400,000/s, 128 s |
| Packet loss between regions | 0 | 0 | 0.1% | 0.1% |
| Machines lost during the run | 1 | 1 | 10 | 10 |
| Seconds until the last link had healed | 0.3 | 0.5 | 1.1 | 2.3 |
| Seconds until the balances agree (limit: 5 after the last link) | **3.6** | **3.8** | **5.4** | **4.4** |
| Seconds until the history is complete (target 180: **missed**) | 259 | 291 | 65; the load ends after 23 | 60; the load ends after 28 |
| False refusals after the first 2 s | 0 | 0 | 0 | 0 |
| Worst `local_p99_ms` of a second in the next 15 (target 30: **missed**) | 3,026 | 5,562 | 11,116 | 21,151 |
| `local_p50_ms` of the median second of the partition, and of the backfill | 41, 67 | 37, 126 | 122, 198 | 108, 137 |

The leaders of these machines are saturated before the heal, so the catch-up and the backfill delay payments. The 60-node runs
lack the [throttling of backfill](backfill-pacing.md). In three pairs of runs on 30 nodes, that lowered the worst p99 from
0.3 to 3.0 s to 0.2 to 0.4 s, and the history took 1.2 to 2 times as long.

## Not done

- Making backfill free on saturated one-core leaders. It is only [paced](backfill-pacing.md).
- Applying a net change's openings in steps.
- Refusing entries only for the accounts that a net change touched. A net change omits accounts whose sums are zero, so it cannot tell.

## The mechanism at b49466a

Everything below is per shard and per origin.

```
origin's stream:   |---- received ----|======== net change ========|-- tail --> live
receiver:                applied        applied as sums, at one cut   applied as usual
                                        then backfilled, oldest first
```

1. **Summing.** While a peer lags by 1.5 MiB and 3 s, every replica of the shard encodes its region's postings as **runs** of
   additions in account order, and merges the runs in the background. Each replica also sums the other origins' streams for a cut-off peer, in
   case its region must relay them. It stores the runs whenever the postings since the last time are four times their size, so after a
   restart it sums only those.
2. **Choice.** When the peer subscribes again, it gets a net change if it lags by at least 512 KiB and 3 s, and plain
   records otherwise. A stream that is flowing stays plain. So does a backlog with over 65,536 verbatim postings ([more with fewer than four shards](bugs/k28-convergence-exceeds-5s.md)) or [56 MiB of them](bugs/large-net-change-stalls-deposits.md), or of at most 4 MiB with no posting.
3. **Transfer.** A net change holds those runs, openings, freezes, rights changes and hints verbatim, and the change to the audit's totals. It is
   itself a stream, so it resumes from a cursor when the link fails or the receiver changes its leader. At most 2 MiB or a
   fifth of it are in flight. The records after it, its **tail**, follow at once.
4. **Staging.** The receiver commits it through Raft at up to 28 MB/s per node, and reports its **floor**: the highest timestamp
   in it. The coordinator adopts cuts by its usual rule, but never picks a timestamp inside a net change. So each shard
   may net a different range, or replay, and a transfer is still applied whole.
5. **Applying.** The cut takes constant time for the sums. They are folded into the account table in the background,
   and an account's own blocks of 64 sums are folded before it is read. Backfill and the placement of ordinary accounts' rights wait for that. That cut stops at the floor, and the cuts of the
   next 400 ms apply the tail.
6. **Backfill.** The receiver subscribes to the missing range, at the origin or at any region that has it. These
   postings join the history and the idempotency index, and change no balance.

Net changes and backfill are stored in append-only logs like the rest of the history, so they survive crashes, and a new
replica fetches them in the same way.

### When links fail again

| Case | What happens |
| --- | --- |
| A second partition during backfill | A second net change is applied. The missing ranges are filled in order. |
| The origin is reachable only through another region | That region sends the net change of its copy, once its link has been up for 600 ms. |
| The relay has only a net change itself | It sends that, from an offset up to which both have the history. The receiver subtracts the overlap. |
| The source disappears while a net change is staged, and other regions' cuts depend on a timestamp inside it | The coordinator commits a cut that discards the region's staged net changes, and the shards fetch again. |

### Limits

- The runs take about 3 bytes per changed share on each replica, for each cut-off peer and each origin that it lacks. Verbatim postings are kept whole.
- If the sending shard changes its leader during the transfer, the transfer starts again.
- For up to 6 s from the first batch of a net change, the receiving shard waits 800 ms, not 200, before it replaces a
  silent leader.
- Openings in a net change are applied in one step. A bulk import during a partition is replayed, at the speed of replay.
- Entries and statements are unavailable for a whole shard until its history is complete, also for accounts that did not
  change. Backfilled entries come after later ones in the order of arrival.
- Backfill pauses for as long as a shard is overloaded.
- The origin sends a net change before it has made a cut that covers it. If the origin's cuts pause just then, because
  one of its shards has no leader, cuts of other regions that depend on its backlog wait too.
- Net changes stay on disk, and each adds about 50 bytes to the shard's checkpoint. A replica with an empty disk holds all
  of the shard's net changes in memory while it replays.
