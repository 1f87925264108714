# Moving leadership to the fastest replica

[slow-machines.md](slow-machines.md) has replaced the measure and the rules of this entry.

## Problem

One-core machines differ in speed by up to 2x, which one is slow changes over minutes, and one or two slow leaders make most late
payments ([small-machines.md](small-machines.md)). A leader has about twice a follower's work. So by CPU share or latency every follower
looks better than every leader, and leadership would rotate for ever.

All real runs below are on one shared 32-core machine, at load averages of 30 to 95. They show the mechanism, not a gain on separate machines.

## The measure

| Option | Result |
| --- | --- |
| Time of `Ledger.Apply` per byte | All replicas apply the same entries. But a leader's placement policy runs inside it, so one call in 17 is timed and deducted. |
| That alone | A leader that shared its core with four busy loops reached only 1.38 times a follower's time. As a follower it then looked the fastest, at 29 against 34 to 37 ns per byte. An entry is too short to be preempted. |
| That, times the lateness of the 5 ms tick | Replaced, see the next row. The mean tick interval was 8.7 ms on a shared core, and 5.35 to 5.55 ms on all other nodes, leaders or not. |
| That, times the wait of a due tick between turns | Chosen. A saturated leader's own turns also made its ticks late, up to 11 ms apart under `bulk`, while its time per byte was within 15% of its followers'. See below. |
| Time of a sync | Not built. The followers commit without a leader's slow disk, a lag of 600 ms already causes a handover, and the event loop sees a sync's end later on a leader. |
| A fixed calibration loop | Not built. It costs CPU, and is as blind to preemption. |

A leader's time per byte was still 0.98 to 1.32 times its followers' on equal nodes, in four runs of `peak` at 15,000/s on one shard. The cause was
not isolated; colder caches are the suspect. At the first ratio, 1.3, a run on the overloaded machine had two moves with no slowed node, while the
same run at 1.5 had none. So the ratio is 1.5, which a machine of half the speed exceeds.

On an idle 32-core machine, `bulk` for 7 s, in three alternating runs:

| Ticks count as late | Moves for speed | Thousand payments/s | p99, ms |
| --- | --- | --- | --- |
| For any cause (`8b84ded`) | 10, 8, 3 | 414 (the machine's first run), 505, 534 | 667, 340, 189 |
| Between turns only (`cd4daa6`) | 0, 0, 0 | 552, 564, 571 | 259, 138, 138 |

A loop that never sleeps has no such wait. It is then preempted within its turns, which its time per byte shows.

The median of five periods ignores a single stall. A difference alone moves nothing: a leader of half the speed whose commits are on time stays.

## Hysteresis

The backoff needs no shared state. A replica waits after its own move, which has an effect only if leadership returns to it, that is, if the move
did not help. If every leader looks 1.8 times slower and is late, a test allows 15 moves in the first ten minutes and 3 in the next ten.

**The handback had to change twice.** A preferred leader that has moved declines it until the shard is idle, since as a follower it may look healthy
again. That was not enough: a starved node lost three elections in 20 s, and got leadership back after each, so the share of on-time payments
fell to 0.7 again and again. Now the leader also keeps it while the preferred one is slower.

| | Before the slowdown | During | After the move |
| --- | --- | --- | --- |
| Simulator: half speed, and frozen above a quota of packets; the shard's local payments | 1.000 | 0.87 for 4 s | 1.000, one move |
| Dev cluster: a busy loop on the core of one region's leader; all regions' payments, one run | 0.99 | 0.70 to 0.80 for 5 s | 0.98 to 0.99, one move |

## The cost of a handover

In the simulator, with one-core tuning and no CPU cost, a shard has no leader for 6.5 ms, and the router resends its calls 1 ms later. So the
router was not the delay. The shard had 2,200 payments a second. These figures are from six seeds, before the payee table existed.

| | Late local payments around the handover | Slowest, ms |
| --- | --- | --- |
| The client follows after 1 s | 210 to 310, nearly all from forwarding | 51 to 61 |
| It follows after 10 ms | 3 to 19 | 47 to 64 |
| Proxies change at once | 4 to 20 | 48 to 70 |
| The first round of the barrier confirms the transfers that wait under rule 5 | 5 to 10 | 41 to 52 |
| With the payee table too (three seeds), following after 10 ms or 1 s | 0 to 1 | 18 to 39, against 8 to 23 without a handover |

- **Wrong guess: stale proxies delay a handover.** They did not. Choosing them at once saves packets instead: 319 against 431 at the new leader in its first 300 ms.
- **The placement policy's cold start** was left alone. In the 2 s after a handover, 152 to 196 payments needed another region, against 151 to 190 without one.
  A busy merchant was not measured.
- **The SDK** compares `leader_version` in each message of results, and asks the node that changed it. On a dev cluster a handback took 2 to 35 ms
  from its start to the new leader. The SDK followed 0.1 to 1.7 s later before, and 16 to 96 ms later now.
- **A stopping node** still cost 0.2 to 0.5 s. Neither a shorter wait between refreshes nor hiding the election from its clients changed that. The node
  closed its streams right after the handover, and a closing stream reads nothing but stays open for its borrows. Now it serves for another 100 ms,
  and the SDK followed after 17 to 26 ms in four stops.
- In that run, at 2,000/s, no second had a local p99.9 above 47 ms. A comparison of percentiles with the old code failed: the shared machine alone gave
  a p99 of 30 to 800 ms.

## Not done

The coordinator does not move for speed, since it applies almost nothing. A slow node that leads no more groups than its followers' nodes keeps
them, because two groups cannot swap leaders. A slow follower remains a proxy, though the second one.

## The rules at b49466a

A leader hands over:

- when it stops, or its disk trails both followers for 600 ms.
- to the preferred leader once that has been healthy and **warm** for 2 s. A follower reports that it is warm when it has filled its payee table, and has its sums.
- to a replica whose node leads no group, if an election gave its own node a second one.
- to a faster replica of its shard.

A replica's **cost** is its time to apply a byte of entries, multiplied by the factor by which waiting for the CPU lengthens its 5 ms timer:
the median of the last five seconds. Followers report it to their leader. The leader moves to the cheapest one if all of this holds:

1. In four of those seconds, applying took at least 1% of its time, and 3% of its commits took 10 ms longer than the round interval.
2. Its cost is at least 1.5 times the follower's.
3. The follower is caught up and warm, and its node leads fewer groups.
4. It has not moved in the last 20 s. That doubles, up to 640 s, while leadership keeps returning to it.
5. The shard is not transferring a net change.

A preferred leader that has moved gets no handback until it restarts, or the load has stayed below that 1% for 30 s. Nor does one whose cost
under load exceeds the leader's. Neither applies if the leader's node leads two groups more. Every message of results tells the SDK whether a
leader has changed, so it reroutes at once.
