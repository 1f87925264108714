# Session reads

## Problem

A linearizable read must hear from every shard of its region, since any may have confirmed a credit. On one-core machines it took 58 ms at the median with 4 shards, and about 250 ms with 65. It fails while any
shard has no quorum, and polling a merchant makes every payment to it wait for a second commit: 0.53 of those were on time. The promise to customers is weaker: each sees its own payments.
The target for such a read is 8 ms at the median and 30 ms at p99, with 4 shards and with 32.

## Design

[The last section](#the-rules-in-full) has the rules, and [token format 2](token-format-2.md) the positions. The choices were:

**How a replica knows that it has a credit.** Each shard stores the timestamp of the last credit from each source. The token names only credits that exist, so one arrives. A cut would do, but takes 50 to 150 ms and needs
every shard. Two credits of one payment have the same timestamp, and a batch or a 256-byte probe could end between them, so the sender now keeps them together. I found that by reading, not by a test.

**What a read's token names.** The shard's clock would be one number, and covers everything by causality. But it is always ahead of the last cut, and an idle region cuts once a second, so a read in another region would wait
up to 2 s. The token has the last posting of each origin instead, for which cuts are forced. Credits arrive out of timestamp order, so it also has the shard's arrival count. With five regions it has about 200 characters.

**How a replica knows that it is at most 1 s behind.**

| Option | Verdict |
| --- | --- |
| The time since the leader's last message | Wrong. After a pause, old messages in the socket look new, and a deposed leader keeps sending. |
| The shard's clock against the wall clock | Wrong with a wrong clock, and an idle shard's clock stands still. |
| A ReadIndex round twice a second | Adds packets to idle groups, or else a follower has no bound just when its leader dies. |
| Raft messages echo the receiver's monotonic time | Chosen. About 24 bytes per append or heartbeat and its response, and no packet. |

**Which replica answers.** The leader. Every gateway and SDK already exchanges batches with it, and a follower learns of the client's last commit only with the next append, or after 40 ms in an idle group.

## Measurements

These are from the simulator's model of one-core machines: `peak` in one region, 20,000 accounts, three seeds. Each read has the token of its account's last payment. No run on separate real machines has been made.

```sh
escrowsim --workload peak --regions 1 --accounts 20000 --single-core --charge-cpu --faults= --duration 4s --warm-up 1s --skip-verification --session-reads \
  --shards 4 --nodes 12 --rate 12000 --clients 4 --route-to-leaders      # or --rate 8000 --gateways 4 --clients 4
```

| Path, shards, payments/s | Default read p50 and p99, ms | Session read | `on_time_share`, default | With session reads | Leader's peer packets/s, default and session |
| --- | --- | --- | --- | --- | --- |
| SDK to leaders, 4, 12,000 | 54–56, 70–71 | 6.6–6.7, 11 | 1.000 | 1.000 | 1,049, 1,049 |
| SDK to leaders, 32, 48,000 | 141, 279–280 | 6.8–6.9, 13 | 0.993 | 0.995–0.996 | 674, 674 |
| 4 gateways, 4, 8,000 | 55–56, 70–84 | 11.6–12.1, 22–25 | 0.999 | 0.988–0.995 | 2,699, 2,777 |
| 12 gateways, 32, 6,000 | 141–142, 164–186 | 15.2–15.4, 24–25 | 0.999 | 0.999–1.000 | 1,216, 1,228 |

In `merchant`, 170 transfers waited for their credit with default reads, and 4 with session reads, as many as in `peak`. All payments together rose from 0.996 to 1.000 on time.

Three real processes and the generator on three cores of a loaded machine, at 3,000 payments/s, had reads of 21 to 22 ms at the median by default, and 3.8 to 4.4 ms in a session, in six runs each. One session run had 0.898
on time, with slow writes and fast reads; the other five had 0.998 or more, and I did not find the cause. These runs do not slow the merchant with either kind of read, so they say nothing about that target.

**Through gateways the median misses the target.** A read waits for the SDK's next batch, for the gateway's next batch, and for the leader's next commit. Each wait saves a packet. Without the last, the median was still 12 ms with 4 shards.

### With the hub and routes

The same command at a later commit, with 40,000 accounts. The gateways' rows have `--clients 200 --duration 10s --warm-up 6s`. Rows with 4 shards have three seeds, and the others one.

| Path, shards, payments/s | Default read p50 and p99, ms | Session read | `on_time_share`, default | With session reads |
| --- | --- | --- | --- | --- |
| SDK to leaders, 4, 12,000 | 33–35, 43–56 | 6.7–7.3, 13–20 | 1.000 | 0.985–1.000 |
| SDK to leaders, 32, 48,000 | 68, 147 | 6.5, 14 | 0.999 | 0.998 |
| 17 gateways, 4, 9,000 | 39–40, 56–57 | 14, 23 | 0.998–0.999 | 0.996–0.998 |
| 17 gateways, 4, 18,000 | 62–64, 95–98 | 29, 51–52 | 0.996–0.998 | 0.996–0.999 |
| 32 gateways, 32, 18,000, for 8 s | 101, 169 | 14, 55 | 0.940 | 0.957 |

The late payments of the last row were not explained. Its hub is also a shard's follower, and 74% busy.

`TestMeasureMerchant -hard-case.seed` gives one region the busiest one's 18,000 payments/s, of which 600 go to the merchant that is read 100 times a second. Its target is 0.97.

| Payments to the merchant on time, seeds 1 to 3 | Default reads | Session reads |
| --- | --- | --- |
| One SDK client | 1.000, 1.000, 1.000 | 1.000, 1.000, 1.000 |
| 200 clients, 17 gateways | 0.764, 0.889, 0.847 | 0.997, 0.984, 0.997 |

The model's first row does not reproduce the 0.53 of real machines, which preceded the hub.

### A loaded gateway

The fourth row above at first collapsed. Gateways are sized for default reads, which [share their packets with writes](sparse-streams.md). Session reads and those with `allow_pending_credits` never waited, so
a gateway got half as many batches more, and exceeded its quota. They now wait as default reads do, from a higher load.

| They wait on a gateway that is over | `on_time_share`, seeds 1 and 2 | Read p50 and p99, ms | Clients' batches, thousands |
| --- | --- | --- | --- |
| Never | 0.338, 0.069 | 45 to 208, 432 to 1,187 | 342 to 355 |
| 65% busy | 0.997, 0.997 | 23, 44 to 46 | 279 |
| **55% busy** | 0.996, 0.999 | 29, 52 | 253 |
| 45% busy, like default reads | 0.998, 0.997 | 35 to 36, 61 | 234 |

65% is better in the model, but real gateways [stall from 64%](stalls.md#the-causes). So a session read stays under 30 ms at the p99 only with about half of the peak's load per gateway. Unary calls have the same rule, which was not measured.

## What each change gains

With 4 gateways at 8,000/s, where default reads have 0.999 on time and 2,690 to 2,700 packets/s:

| The leader sends the reply | `on_time_share` | Packets/s | Read p50, ms |
| --- | --- | --- | --- |
| At once (one seed) | 0.918 | 2,967 | 12.5 |
| As for other reads, within 1.5 intervals of its last envelope | 0.973–0.982 | 2,816–2,852 | 11.7–12.2 |
| The same, also for a batch without writes | 0.980–0.991 | 2,805–2,832 | 11.7–12.1 |
| With the next commit, if one is coming (chosen) | 0.988–0.995 | 2,768–2,784 | 11.6–12.1 |

With 32 shards the chosen way costs 4 ms, since batches with a write are rare there and other entries are not. The remaining packets answer batches without writes. Near saturation they matter: with 6 gateways at 12,000/s,
default reads had 0.844 to 0.989 on time, and session reads 0.779 to 0.957.

**A stream directly to a leader** sends a batch's first result at once. That is now a read, so the leader sends nearly twice as many result messages, and uses 12 to 15% more CPU with 4 shards. Holding the reads for the batch's writes removed that
cost entirely, but the median became 11.8 ms. I kept the faster reads. On a leader that is nearly saturated, the other choice is better: add `request.Session == nil` to the first-result rule in `pace.Advice.IsUrgent`.

**Silence.** The router first left a leader after 20 ms without an envelope. On overloaded gateways, their own stalls looked like that, and 67% of the reads went to followers, with three times the fan-out. Counting three of the router's
own sweeps instead reduced that to 4%.

## Checks

The checker explains each read by a set of postings that has the token's write, all that the previous read must have had, and all that the shard had committed 1 s earlier. With at most ten uncertain postings it searches the subsets, and otherwise
it uses sums. Random seeds catch four planted bugs, of the rules `session_token` and `session_lag`. The two of `session_monotonic` need scripted runs. The one whose token omits other regions
was caught by one seed of 60, and after other changes by none of 100: under load, a shard soon has a later posting of its own, whose position implies the other regions'.

## An independent check

A model that did not write the code wrote its own client and checker, for dev clusters on three cores of a loaded machine. Each amount is another power of two, so a balance names its postings exactly. Clients changed
region, passed tokens to each other, kept only the token of a retry or a lookup, and merged by the documented rule. They used JSON, unary gRPC, all three token fields of `Execute`, and the SDK.

| Run | Result |
| --- | --- |
| Reads without their token, to test the checker | 239 violations in 1,735 reads |
| Five runs of about a minute, with 3, 4 and 12 shards, with and without gateways. Nodes were killed, paused and slowed, also two of a group, and regions cut off. | No violation in 93,245 session reads |
| One of three shards has no quorum, once with the coordinator | All 170 session reads of the other shards were answered, and no default read. |
| 35 malformed, foreign, future or oversized tokens on each interface, and 12,800 random ones | No crash, and no clock moved. Nodes [did not merge](token-format-2.md) elements of format 1. |
| A region is restored with a loss | Each token with the lost write got `token_lost` in both regions, also after a merge, and its replacement worked. |

A token that is cut off exactly at the end of an element, or before its field `a`, is still valid, and covers less.

## The rules in full

A [session read](../docs/consistency.md#session-reads) is answered from one replica's applied state. Its token names **positions**: a source shard, a payee shard and a timestamp. The replica waits for those that concern its shard:

| Position | Reached when |
| --- | --- |
| A write of this shard | The shard's clock has its timestamp |
| A credit from another shard | The last credit from that shard, or the cut, has its timestamp. A batch never divides the credits of one payment. |
| An earlier read | The shard has as many arrivals |
| Another region, or no shard | The cut covers it |

A replica answers only while it is **fresh**: it has all that was committed 1 s ago. Raft messages echo the receiver's own monotonic time, which proves that without a round and without comparing clocks.
The router sends the read to the leader, in its usual batch, and a gateway gets the reply with those of the next commit. The router tries the followers if the leader is unknown, not fresh, or silent for 40 to 60 ms.
