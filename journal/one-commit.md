# Confirming a transfer after one commit

## Problem

On 60 one-core machines at 60,000 payments/s, `99caaee` confirmed 32% within 30 ms and `72d9fb2` 28 to 33%. A transfer waited for a
lookup at its payee's shard, its debit's commit and its credit's commit: five round trips and two syncs on two leaders, each of which was
saturated by packets. [The lean leader](lean-leader.md) took packets off the leaders, but lengthened the credit's path, and gained nothing.

## Decision

A transfer is confirmed when its debit commits, and a reader that races with its credit waits instead.
[The last section](#the-rules-in-full) lists the six rules. Every guarantee stays, and so does the checker.
The path that waits for the credit is commit `97cd27b`, and still runs until a cluster has version 4.

A round alone is not linearizable. Transfer A to an account is confirmed after the round has read A's source, a client then debits the
account, and the read sees that debit without A. So a read answers only with a state that no such credit can precede: the state at its arrival
if no credit came during the round, and otherwise the live state under a watch, which makes the sources wait for their credits as before.
A refusal is a read that commits, so it always takes a watch. A source that has just been elected does not know the watches, and a deposed
leader's list may be stale, hence rule 5.

| Planted bug | Caught by |
| --- | --- |
| A read, the feed or a peer's debit without a round; a changed account without a watch; a source that ignores the list | A seed among the first four |
| A snapshot without a round | Seed 63 |
| A refusal without a watch | Seed 76 |
| An answer to another region's barrier without a round | None of 400 seeds. `TestRequestsThatOvertakeACredit` was written for it. |
| Rule 5 | None of 300 seeds of the prototype. Scenario files catch it. |

## The prototype

60 one-core machines with a tunnelled network and TLS, one 4-core generator per region, `peak` at 60,000/s, 1,000,000 accounts, 25 s, no
audits. Each figure is one run. The short runs omit their first 3 s and the final verification, and divide by the confirmed payments.

| | `on_time_share` | Local p99, ms | Read p99, ms |
| --- | --- | --- | --- |
| Lean leader with the payee table, waiting for the credit (3 ms rounds) | 0.77 | 62 | 37 |
| **One commit** | **0.986, 0.985, 0.982** | **22, 23, 27** | 73, 77, 84 |
| without proxies | 0.936 | 63 | 122 |
| without the payee table (4 ms rounds; 0.978 with it) | 0.928 | 90 | 149 |
| without raw system calls | 0.970 | 37 | 109 |
| with the answer timer, and one entry in flight | 0.983 | 27 | 79 |
| with the old background spacing and cut interval | 0.982 | 27 | 92 |
| without the barrier, which is unsafe (4 ms rounds) | 0.979 | 30 | 34 |
| 4 clients per region; 16 | 0.979; 0.750 | 30; 63 | 83; 129 |
| 45 machines; 30 | 0.976; 0.936 | 33; 77 | 87; 146 |
| `card`, 30,000 authorisations/s | 0.979 | 34 | 91 |
| `payee`, 6,000/s | 0.815 | 47 | 126 |
| JSON, 6,000/s: 6 ms rounds; 3 ms | 0.64; 0.85 | 69; 63 | 154; 128 |
| 40 million accounts, 150 s; 180 s with audits | 0.946; 0.930 | 137; 134 | over 200; 368 |
| One region of 195 machines: 60,000/s; without the barrier; 120,000/s | 0.93; 0.97; 0.90 | | over 200 |

Without the barrier 61 of 100 seeds failed, and without watches 4.

Rejected, on another set of machines, with every payee cached:

| | `on_time_share` |
| --- | --- |
| One commit, 4 ms rounds | 0.982, 0.978, 0.974, 0.975; 4 clients 0.966; 45 machines 0.974 |
| A stand-in for intents: each transfer also waits for a read at its payee's shard | 0.964, 0.920, 0.923, 0.964; with a lazy leader sync, 4 clients 0.854 and 45 machines 0.915 |
| That, with a leader that syncs only every 40 ms or when a follower is slow | 0.966 against 0.962. It saves 9% of a core, and commits take 1.1 ms longer. |
| The same with a 15 ms tick | 0.954 |

Intents and [carried credits](routed-credits.md) expose a payment to two machines, and one or two slow machines make most late payments.

## Each step

The same load, one run each, on three sets of 60 machines that shared a network of 198. That costs about three points; see below. The figures
include the first seconds, and no run had a violation. Each row adds to the one above.

| Commit | Step | `on_time_share` | Local p99, ms | Read p99, ms |
| --- | --- | --- | --- | --- |
| `72d9fb2` | | 0.334 | 188 | 122 |
| `97cd27b` | The lean leader | 0.302 | 217 | 139 |
| `e25becd` | The barrier | 0.707 | 146 | 267 |
| `de2a2fe` | 6 ms rounds, 30 ms between background messages, 50 ms between cuts | 0.778 | 94 | 170 |
| | [Raw system calls](driver-wake-ups.md) | 0.836 | 72 | 139 |
| `934f732` | [The payee table](payee-table.md), and other changes that landed with it | 0.957 | 56 | 145 |

### Each step alone, and its cost

**These figures are simulated**, with the [one-core CPU model](client-pace.md#a-cpu-model). A temporary patch on `f4bb638` switched off one step at a time, and added the last three columns.

```sh
escrowsim --workload peak --single-core --charge-cpu --clients 1 --route-to-leaders --nodes 12 \
  --accounts 300000 --rate 60000 --duration 4s --warm-up 2s --faults= --seeds 3
```

"Borrowing" is the latency of the confirmed payments with `cross_region`, about 1,600 of a run's 120,000. "Lag" is the mean `lag_seconds` of every shard leader behind every
other region, sampled every 37 ms. Cells list seeds 1 to 3, and times are in ms. No run in the table had a violation or a false refusal.

| Switched off | `on_time_share` | Local p99 | Read p99 | Borrowing, mean | Borrowing, p99 | Lag |
| --- | --- | --- | --- | --- | --- | --- |
| **Nothing** | 0.986, 0.987, 0.987 | 18, 17, 17 | 74, 74, 72 | 410, 400, 403 | 815, 625, 708 | 293, 291, 290 |
| The lean leader: proxies and the heartbeat filter | 0.683, 0.686, 0.692 | 65, 58, 58 | 151, 123, 134 | 449, 438, 435 | 848, 763, 749 | 327, 328, 329 |
| Only the proxies | 0.924, 0.932, 0.848 | 53, 50, 57 | 85, 82, 89 | 377, 360, 389 | 711, 551, 667 | 258, 260, 277 |
| The barrier: a transfer waits for its credit | 0.319, 0.319, 0.319 | 59, 59, 59 | 17, 17, 17 | 431, 418, 426 | 740, 570, 725 | 289, 292, 289 |
| The longer intervals: the next three together | 0.984, 0.977, 0.987 | 27, 30, 23 | 66, 67, 64 | 348, 335, 337 | 626, 515, 531 | 241, 236, 235 |
| Rounds of 3 ms, not 6 | 0.981, 0.977, 0.974 | 27, 30, 31 | 65, 78, 69 | 386, 376, 378 | 718, 575, 614 | 273, 274, 273 |
| Spacing of 12 ms in the region and 5 ms between regions, not 30 | 0.986, 0.987, 0.987 | 17, 17, 17 | 72, 71, 71 | 407, 396, 402 | 802, 598, 697 | 288, 289, 290 |
| Cuts every 30 ms, not 50 | 0.986, 0.987, 0.987 | 17, 17, 17 | 72, 73, 73 | 378, 367, 368 | 685, 518, 619 | 264, 262, 262 |
| The payee table | 0.799, 0.800, 0.802 | 48, 48, 48 | 75, 74, 76 | 417, 406, 413 | 801, 687, 704 | 294, 290, 293 |
| Client pacing: a batch per 1 ms, each result at once, no redirects | 0.986, 0.987, 0.987 | 18, 16, 17 | 71, 70, 68 | 411, 397, 401 | 751, 617, 701 | 291, 287, 293 |
| Nothing, with 4 clients | 0.986, 0.987, 0.987 | 26, 26, 26 | 83, 83, 83 | 421, 409, 412 | 785, 624, 692 | 292, 293, 292 |
| Nothing, with 16 clients | 0.950, 0.961, 0.960 | 33, 32, 32 | 98, 96, 95 | 439, 424, 431 | 813, 669, 748 | 304, 300, 303 |

A step's effect is the first row minus its own, as a mean over the seeds. A positive time is a cost.

| Step | `on_time_share` | Read p50 | Read p99 | Borrowing, mean | Lag |
| --- | --- | --- | --- | --- | --- |
| The lean leader | +0.300 | -20 | -63 | -36 | -37 |
| Its proxies alone | +0.085 | +13 | -12 | +29 | +26 |
| The barrier | +0.668 | +46 | +56 | -21 | +1 |
| The longer intervals | +0.004 | +13 | +8 | +64 | +54 |
| 6 ms rounds alone | +0.009 | +12 | +3 | +25 | +18 |
| The spacing alone | 0.000 | +1 | +2 | +3 | +2 |
| The cut interval alone | 0.000 | 0 | +1 | +33 | +29 |
| The payee table | +0.187 | -1 | -1 | -8 | -1 |
| Client pacing, with one client | 0.000 | +4 | +4 | +1 | +1 |

- Reads pay for the barrier, and borrowing does not: a payment that borrows no longer waits for its credit either.
- Borrowing and lag pay for the proxies and the longer intervals. Without both parts of the lean leader, a leader exchanges 2,600 messages a second instead of 820, and saturates, so everything is slower.
- The longer cut interval is the largest cost to borrowing, and gains nothing in the model. On real machines, the prototype had 0.982 and a local p99 of 27 ms without it and the spacing, within
  the range of the three runs with them. All three intervals together gained 0.07 at `de2a2fe`, before the payee table. The cut interval has not been measured alone on real machines.
- Without client pacing, 4 clients had 0.05 to 0.10 on time and 16 had 0.01 to 0.02. All six runs ended early because a saturated node missed a request's deadline, so they give no cost.

The model has no system calls, so raw system calls have no row. The lean leader's background budget and cheaper requests stayed on. With 300,000 accounts the cache of 65,536 payees
still answers many lookups, so the table gains more at full size. A p99 of borrowing rests on 16 payments.

## Three sets of machines

60 one-core machines each. With 40,000,000 accounts at 60,000/s:

| Set, commit | Run | `on_time_share` | Local p99, ms | Read p99, ms | Convergence, s |
| --- | --- | --- | --- | --- | --- |
| A, `976f441` | 180 s, audits | 0.986 | 19 | 70 | 3.2 |
| C, `f4bb638` | 600 s, audits | 0.9836 | 24.9 | 77 | 3.7 |
| C, `f4bb638` | 60 s, `allow_pending_credits`; the hosts stole up to 27% of a core | 0.962 | 40 | 40 | |

With 1,000,000 accounts for 15 to 25 s, where B ran `e018bb0`. A star marks a report that is invalid because a generator lagged.

| Run | Set A | Set B | Target |
| --- | --- | --- | --- |
| One SDK client per region | 0.986 | | 0.98 |
| 4 clients | 0.985 | 0.967, 0.964\*, 0.969 | 0.98 |
| 16 clients | 0.972 | 0.899, 0.886, 0.746\* | 0.95 |
| `card`, 30,000 authorisations/s | 0.978\* | 0.972, 0.976, 0.9798 | 0.98 |
| JSON, 6,000/s; 9,000/s | 0.978 | 0.893, 0.931, 0.920; 0.841 | 0.95 at 6,000/s |
| Unary gRPC, 6,000/s; 12,000/s; 18,000/s | 0.986 | 0.935, 0.959, 0.960; 0.883; 0.700\* | 0.95 at 6,000/s |
| 45 nodes | | 0.941\*, 0.959\*, 0.961 | 0.98 |
| 30 nodes | 0.965\*, 0.987 | 0.946, 0.946, 0.932 | 0.97 |
| `payee`, 6,000/s | | 0.771 | |
| `merchant`: all payments; those to the merchant | | 0.966; 0.572 | |

On set B, `72d9fb2` had 0.293\* with 40,000,000 accounts, and 0.438 for `payee`.

**Wrong guess: a regression between A and B.** Set C ran the old and a newer commit in turn, one run of 15 s each.

| | `976f441` | `fe186d3` | Leader's packets/s |
| --- | --- | --- | --- |
| One SDK client per region | 0.9865 | 0.9856 | 1,700 |
| 16 clients | 0.876 | 0.894 | 2,500 |
| JSON, 6,000/s | 0.920 | 0.913 | 3,200 |
| 30 nodes | 0.959 | 0.981 | |

The hosts differ. With 16 clients or JSON, C's leaders were 75 to 80% busy, the tunnel's work per packet included.

## What went wrong

**Overload did not end.** With the barrier, `TestOverloadKeepsThroughputAndEnds` had a local p99 of 5,086 ms three seconds after the overload.
Rounds started at a fixed rate, however many had not passed yet. With at most five in flight it is 16 ms. The test is unchanged.

**Too many watches.** Rule 1 first required the account to be unchanged after the round. In `peak` a customer reads right after paying, and 3%
of the reads took a watch and a second round. A debit after the read's arrival does no harm if the read answers with a copy from its arrival, so
only a credit now forces a watch.

**Every other second was late.** On the network of 198 machines, seconds alternated between 0.988 and 0.93, as the prototype's had on 195.
Leader notices, status polls and the barrier's calls were suspected, and the notices were staggered to no effect. An idle machine without
EscrowDB showed the cause: the network's tunnel probes all peers every 2 s, which takes about 105 ms of each machine's core within the same 400 ms.
On a network of 66 machines the pattern is gone.

## The rules in full

A transfer is confirmed before its credit arrives, so readers wait for credits in flight. In a **round**, a leader asks every other shard of its
region for the committed end of its credit stream, and waits until it has applied those offsets. A read of one account waits only until those credits have arrived, unless one is for
that account. Concurrent requests share a round. By its end, the state may have a later debit without an earlier credit, so these rules apply:

1. A read answers after its round with the state at its arrival, if no credit has reached the account meanwhile.
2. Otherwise it **watches** the account. Every round lists the watched accounts, and a source shard confirms a transfer to one of them only
   after the credit has committed.
3. Once a round that lists the account has passed, the live state has every confirmed transfer.
4. A refusal for lack of funds or rights is decided and committed while its account is watched.
5. A source commits the listed accounts before it answers the round, and its next leader starts from them. Without such a list,
   a new leader treats every account as watched until it gets a round.
6. A lookup of a payment waits for its credits.
