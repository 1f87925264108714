# Pacing the backfill

The first design, a divisor, is replaced by [a window that the receiver grants](#a-window-that-the-receiver-grants).

## Problem

After a heal on 245 one-core machines, local p99 was 5 to 15 s for ten seconds, long after the balances had agreed. The first
guess was the hot account waiting for rights, since it is 1.5% of that load. But deposits had the same tail, so a leader was
saturated. Backfill had a fixed budget of 6 MiB/s per receiving node, about four times a leader's live traffic there, and
the sender had none: a leader of the region that was cut off serves four peers at once.

## Options

| Option | Result |
| --- | --- |
| A lower fixed rate | Not built. It slows the history on machines that have CPU to spare. |
| Pause while commits are slow | Not built. A slow disk would leave the history incomplete forever. |
| Divide the rate and the window while commits are slow (chosen first) | Below |

A leader averages the time from an entry's first command until it is applied, over 100 ms. At 20 ms or more the divisor
doubles, up to 12; otherwise it falls by one. The constants are first choices and were not varied.

## Measurement

30 one-core machines, 2 shards, 1,000,000 accounts, `peak`, 0.1% loss between regions, `ap` isolated for 42 s. The builds ran
alternately on the same machines. Latencies are local, in ms, over the 15 s from about 2 s after the heal. The load ended 29 s
after the heal, which shortens the history's time, more so for the throttled build. No run had a violation.

| Rate | Build | p50 in the partition | p50 | p99, median second | p99, worst second | History, s |
| --- | --- | --- | --- | --- | --- | --- |
| 45,000 | fixed | 23 | 53 | 184 | 317 | 19 |
| 45,000 | throttled | 26 | 40 | 141 | 195 | 37 |
| 70,000 | fixed | 38 | 104 | 383 | 3,019 | 36 |
| 70,000 | throttled | 37 | 57 | 290 | 420 | 42 |
| 70,000 | fixed | 34 | 88 | 449 | 1,939 | 33 |
| 70,000 | throttled | 37 | 64 | 246 | 428 | 46 |

This is a trade: statements return later so that payments are not delayed by seconds. Payments were preferred. The commit
before "Slow the backfill while a leader's commits are slow" has the fixed rate.

## A window that the receiver grants

There were then three throttles: a congestion window at the sender, the divisor at both ends, and 6 MiB/s per receiving node. The divisor
took any slow commit for a saturated core. In the simulator, whose commits often take over 20 ms, that failed three seeds of the
[lean leader](lean-leader.md#the-failing-seeds). A fourth limit was hidden: backfill joined only an entry under 64 KiB, so each commit carried about that much.

| Option | Result |
| --- | --- |
| Throttle relative to the fastest commit (`6169a63`) | Seed 9863 still failed. |
| A window over the committed cursor alone | Not built. The commit latency would be part of its round trip. |
| Charge the budget with the measured time of applying | Not built. An entry mixes backfill with payments, and the history's time on a slow core would have no bound. |
| A window over the proposed cursor, with both ends under the [background budget](background-work.md) (kept) | Below |

- The receiver runs the same delay-based window, and grows it only by what it proposes. Its grant adds the bytes that are still committing.
- It proposes in steps of the budget, each charged 6 ns per byte for each of up to three replicas on the node. `BenchmarkCatchUp` applies 367 MB in 1.8 s,
  or 4.9 ns per byte (one run, on a shared machine). The rest is a guess for the log and the network. So the pace is an estimate times the budget's share. It falls
  when ticks are over 10 ms apart, as on a saturated core, and when other background work runs.
- The sender sends one batch per step, to its peers in turn. On one core that is at most 16 MB/s for all of them, and no longer a whole window per status.
  Its pause while it receives a net change is gone.
- Backfill may fill entries, so four of 128 KiB can be in flight. Payments leave with the next full one.
- A status goes out at once when a range becomes the first missing one, and when half a window has been proposed.
- A receiver of `72d9fb2` grants nothing, and gets 64 KiB. Running the delay-based window for it at the sender would keep two mechanisms for the hours
  of an upgrade. A sender of `72d9fb2` still gets the queue delay, and keeps its own window.

Simulated, with one-core tuning and one shard, `ap` isolated from 60,000 deposits/s. The rate is that of the best 500 ms. Simulated nodes have no CPU limit.

| Case | `f89320a` | Now |
| --- | --- | --- |
| `ap` receives 10.8 MB; disk operations take up to 1 ms | 6.5 MB/s | 6.7 MB/s |
| The same with 40 ms | 0.56 MB/s, complete after 22 s | 6.7 MB/s, complete within 5 s |
| `ap` receives 29 MB and sends 27 MB to four peers, 1 ms and 40 ms | | 5.6 MB/s and 5.6 MB/s |
| 930 kB over 64 KiB/s | 924 kB sent, lag under 4 s | The same |

Ten minutes at 60,000/s leave about 580 MB for each of four nodes that hold a shard, or 100 s at 5.6 MB/s. **The effect on payments on real one-core
machines was not measured**, nor the rate there; the table at the top is for the divisor.

`TestRegionLostDuringBackfillIsRestored` then failed once in two runs, and passed six of six before the change. It needed the oldest deposit to be still
missing when it cut the link, and the immediate subscription shortened that time. It now uses the newest deposit.

## A budget of its own, idle time, and followers

On 60 one-core machines, the history of a 180 s partition took 162 s. That is about 1.1 MB/s per shard, against a nominal 6.7, and ten minutes in five need 1.9.
A dev cluster showed the same: 15 nodes, each pinned to a core with `GOMAXPROCS=1`, one shard, 3 million accounts, 15,000/s, `ap` isolated for 90 s.

| One run each, on a shared machine | Before | After |
| --- | --- | --- |
| Seconds for 97 MB | 65, the last 20 without load | 20 |
| CPU of `ap`'s leader in the partition, and during the backfill | 28%, 33% | 35%, 43% |

The first guess was that backfill is too expensive. It is not. At about 7.5 MB/s, applying took 4.7 ns per byte, half of that the cache miss on each posting's account,
and the whole leader about 11 ns. The rest of the profile is flat, so 1.9 MB/s cost 2% of such a core, and nothing was made cheaper. The likely limit was the shared
budget, whose tasks take turns by steps: a step of an image or the scrub is charged up to 2 ms, and one of backfill 0.3. These three changes were measured only together,
with a charge of 14 ns per byte:

- Backfill has its own budget. The charge is now 16 ns, which gives 2.9 MB/s on a saturated core.
- It also gets idle time. The old test for that, no new postings, counted backfill as activity. The driver now measures the utilization, and the share moves toward
  60% of it. Only backfill gets this, since the effect of faster images and audits on payments is unknown.
- A follower sends. The leader forwards each grant with its own time, since the receiver measures the queue by that clock. The sender changes after 2 s without progress,
  unless the receiver has batches waiting: a paused receiver would otherwise be sent its window again by every replica.

With 10 million accounts, 606 MB took 162 s, on a machine too busy to leave much idle time. One link carries at most about 3 MB/s, by its window.

## The bounds at b49466a

The receiver grants each link one window, of 2 to 768 KiB. A batch occupies it until the receiver proposes it to Raft.

| Bound | Effect |
| --- | --- |
| The queue delay that the receiver measures | The window keeps the wait of live batches near 100 ms, so a slow link gives backfill only its spare bandwidth. |
| The receiver's backfill budget | Each byte is charged an estimate of its CPU time. A saturated one-core node applies 2.9 MB/s, and a larger one four times that. |
| Idle time | The budget grows by up to 35% of the time while the machine, the process and its event loop are under 60% busy. |
| The sender's backfill budget | A follower sends, to all peers in turn. After 2 s without progress, the next replica takes over, the leader last. |
| Live commands | A shard proposes no backfill while its full entries wait, or while it receives a net change. |

A slow disk does not lower the pace until four entries of 128 KiB per commit are too few. A peer of cluster version 3 grants
nothing, and is sent 64 KiB per round trip and origin until it is upgraded.
