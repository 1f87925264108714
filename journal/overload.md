# Overload

## Goal and method

At twice the sustainable rate, confirmed throughput should stay above 90% of its maximum, memory should stay bounded,
latency should be normal 2 s after the overload, and no funded debit should be refused.

`scripts/overload.sh` confines a dev cluster (20 processes) to three cores and runs `peak`: 5 s at half the sustainable
rate, 10 s at twice that rate, 7 s at half. The SDK retries for 2.5 s. A payment that is still unanswered then is resolved
and checked after the load. The data was on tmpfs, except in the first run.

The machine had a load average of 35 to 120 from other work, some of it on the same cores, and the generator's lag
reached 150 ms at p99, and 480 ms in the run that collapsed. Capacity varied by a factor of two between runs, so the
real runs show collapse or its absence, but cannot show 90%. The simulator therefore got a CPU cost per received byte.

## What failed

| Run | Result |
| --- | --- |
| 40,000/s on four cores, which they could just confirm | 487 funded debits refused with `rights_unavailable` |
| 80,000/s on three cores | Confirmations fell from 28,000/s to 3,000/s; 7,662 false refusals, 43 elections; p50 still 1.3 s, 7 s after the end |

**False refusals.** A peer was unreachable once its barrier answer had not been covered for 1.5 s, and an overloaded
peer lags by that much. Now its component of the cut must have stood still ([for 5 s](borrowing.md), at first 1.5 s). A partition or a leaderless shard
does that, and a lag does not. `TestLaggingPeerCausesNoRefusal` fails without the change.

**Collapse.** The limits were per queue: 1,024 writes at a proposer, 4,096 requests in an inbox, 131,072 calls in a
router. Work also queues in sockets, run queues and followers, and a node that confirms 2,000 payments/s has seconds of
work before any of these limits applies. It then works on requests that have timed out.

## Design

1. A node limits its requests in flight. If under a tenth of the local writes of a 200 ms period took under 200 ms, the
   limit falls by an eighth to a half; otherwise it rises. A partition delays only some writes, so it sheds nothing.
2. After a rejection, the SDK keeps a window per node, which settles at one rejection per eight accepted operations.
3. Once its backlog is old, the SDK sends the newest operations first. In order, each would arrive just before its deadline.

Parts 2 and 3 were not measured apart from part 1, except that the simulator has no SDK.

## Options, in the simulator

Nodes that sustain about 4,500 payments/s are offered 9,000/s for 8 s, and then 2,000/s. One seed.

| Admission | Confirmed/s in the last three seconds of overload | Local p50 and p99 in the third second after it |
| --- | --- | --- |
| Queue limits only | 940, 1,143, 264 | No recovery: nothing confirmed in that second |
| At least 512 in flight, from the second slow period | 4,232, 4,026, 3,200, and a false refusal | 1,035 ms, 14 s |
| **At least 128, from the first slow period** | 5,151, 4,797, 4,996 | 12 ms, 42 ms |
| The same with a target of 150 ms | 4,865, 4,895, 4,807 | 12 ms, 66 ms |
| The same with a period of 100 ms | 4,716, 4,984, 4,892 | 12 ms, 55 ms |

Without overload the latencies are 11 and 21 ms. `TestOverloadKeepsThroughputAndEnds` keeps the chosen row.

A target of 80 ms was the first guess. On two real cores it rejected payments at 6,000/s, although the cluster confirmed
over 14,000/s at times: 20 processes on two cores have a p50 of 200 ms at any load.

## Real processes, with the chosen design

| Offered in the surge | Confirmed/s | Worst local p99 before, ms | Local p99 in the 3rd, 4th and 5th second after, ms | Largest node, MiB |
| --- | --- | --- | --- | --- |
| 24,000 (sustainable) | 21,761 | 258 | 183, 139, 145 | 140 to 234 |
| 48,000 | 30,680 | 420 | 459, 356, 209 | 145 to 257 |
| 48,000 | 26,513 | 516 | 1,692, 870, 428 | 141 to 253 |
| 48,000 | 18,577 | 753 | 2,275, 445, 572 | 139 to 243 |
| 60,000 | 21,563 | 625 | 1,124, 1,043, 1,428 | 134 to 266 |
| 30,000, on cores that were busier | 15,614 | 1,566 | 2,365, 2,298, 2,443 | 138 to 219 |

None had a false refusal or a violation. Memory grows no more than at the sustainable rate, apart from about 20 MiB. Two
more runs shared their cores with another pinned cluster, confirmed about 5,000/s, and were stopped.

A target and period of 400 ms, in one run at 48,000/s, confirmed 32,939/s, but its local p99 was still 1,709 to 2,365 ms
from 2 s to 7 s after the surge. It was not adopted.

## Recovery and elections

On an idle machine, latency was normal only 4 s after the overload, and each run had 5 to 15 elections.

| Cause | Evidence | Change |
| --- | --- | --- |
| The SDK's window opened fully 1 s after the last rejection, and retries of old calls went before new calls | 380,000 and 387,000 rejections in a run, against 129,000 to 146,000 with the change | The window doubles per second. Calls older than 500 ms form a backlog, which gets a ninth of the sends, or what is free of a quarter of the window. A rejected operation returns to the leader, not to another node. |
| Expiry visited every pending operation, under the node's mutex | 18.8 of the generator's 42 CPU-seconds; 5.6 with the change, at a higher rate | Expiry times are in an array |
| Debits that wait for another region filled a lowered limit, which then rose by only 10% per period | The slow payments of the third second had no failed attempt, or were rejected at the limit | Calls older than 600 ms do not count. The limit rises by the target over the mean latency, at most twofold. |
| The preferred leader lost the first election, and took over during the load | Logs: most "elections" were such handovers | It campaigns as soon as it starts |
| A leader whose disk trailed for 120 ms handed over | Not shown; this was the first guess for the elections | 600 ms. In the simulator a stalled disk of a leader delays no payment beyond 19 ms. |

The runs below had five cores and tmpfs, with 80,000/s in the surge. They skipped the final verification, which takes a
minute. The machine's load average was 23 to 34, and the speed of a core varied by about 40% within a run.

| Code | Confirmed/s | Worst local p99 before, ms | From 2 s after, ms | Elections |
| --- | --- | --- | --- | --- |
| Before | 37,511 | 169 | 1,660 | 9 |
| The SDK's changes and the 600 ms | 33,655, 39,195, 45,202, 42,804 | 292, 175, 156, 155 | 2,363, 2,218, 728, 468 | 6, 6, 8, 10 |
| **All changes** | 39,297, 46,174 | 142, 77 | 332, 288 | 0, 0 |
| The same, congested when under half of the writes are fast | 41,560, 43,318 | 150, 250 | 195, 340 | 0, 0 |

The last row was not adopted. On three cores it confirmed 16,784/s against 22,913, and `bulk` fell to 117,000 and 124,000/s,
from 140,000 and 130,000 with all changes, and 143,000 and 119,000 before them.

At load averages of 31 to 53 the gain is not reliable:

| Setup | Code | Confirmed/s | Worst local p99 before, ms | From 2 s after, ms | Elections |
| --- | --- | --- | --- | --- | --- |
| Five cores, disk, verified, alternating | Before | 33,838, 30,987, 34,001 | 587, 1,309, 519 | 2,181, 2,220, 1,722 | 4, 12, 7 |
| | All changes | 23,560, 25,859, 44,398 | 526, 1,994, 364 | 2,316, 2,292, 2,232 | 4, 2, 0 |
| Three cores, tmpfs | Before | 21,704 | 354 | 719 | 6 |
| | All changes | 22,913 | 298 | 2,298 | 0 |
| Three regions on two cores, both versions at once | Before | 20,950, 21,291, 28,336 | 279, 284, 104 | 2,482, 339, 2,392 | 6, 6, 6 |
| | All changes | 25,315, 31,036, 16,758 | 216, 116, 488 | 259, 186, 2,327 | 5, 3, 6 |
| The same, beside other variants | All changes | 32,581, 26,738 | 89, 416 | 543, 2,470 | 3, 4 |

## A node that falls behind

Once entries were packed, the simulated nodes sustained about 7,700 payments/s, and `TestOverloadKeepsThroughputAndEnds`
failed with a p99 of 124 ms. The coordinator's node stayed saturated after the overload. It receives the shards' reports,
30% of its bytes, at a rate that ignores its progress, and the same credits every 300 ms, while its peers keep admitting.
One rate passes or fails by chance, so each option ran at eight, from 8,500 to 14,000/s.

| Option | Rates with a p99 under 100 ms in the third second after |
| --- | --- |
| None | 1 |
| Admission as before the last section | 3 |
| Congested when under a half, a quarter, or **a fifth** of the writes are fast | 4, 5, 2 |
| Few Raft messages in flight to a follower | 1 |
| No resending of credits or postings for 5 s | 3 |
| Reports slow down after four without a cut | 2 |
| The same, and credits resent after 1 s | 5 |
| The same, and a fifth | 6; the others 229 and 846 ms |

A quarter would shed load when four of five shards are slow. Restoring the capacity of 4,500/s with a higher cost per byte
was wrong: reports and Raft headers did not shrink, and saturated that node at 2,000/s.

## Twice the sustainable rate

Logs of the admission limit and of the cuts, on a shared machine, showed three things.

| Finding | Change |
| --- | --- |
| The SDK's backlog filled the whole window 2 s after the last rejection | While new calls arrive it gets a sixteenth, doubling every 4 s. More old calls therefore time out. |
| A fifth of the writes need only one commit, so the mean latency settled near 500 ms, and remote postings waited up to 3 s for a cut | The limit rises only while half are fast. For 1 s after a rejection the target is 120 ms, unless the node's usual latency is above that. `TestAdmissionFollowsCapacity` now expects that target. |
| A node that lost its leadership at the start of the overload had missed a timer by 260 ms | A turn takes 512 requests instead of 4,096 |

Two clusters at a time ran on four cores each, on tmpfs, with 80,000/s in the surge and no final verification. The load average was 50
to 80, and the generator lagged by up to 240 ms, so only large differences count.

| Code | Confirmed/s, thousands | Local p99 in the third second after, ms | Elections |
| --- | --- | --- | --- |
| Before | 40, 34, 32 | 2,454, 2,220, 2,296 | 0, 0, 0 |
| Backlog limit, which the rows below include | 37, 29, 31 | 1,839, 809, 1,875 | 0, 0, 0 |
| Ignore writes admitted before the last decrease, as TCP does | 30, 43 | 2,275, 839 | 0, 0 |
| Rise only while half are fast | 31, 31 | 895, 574 | 2, 0 |
| The last two together | 38, 32, 38 | 1,380, 1,987, 1,005 | 0, 4, 0 |
| Half, and 120 ms | 38, 26 | 483, 1,700 | 0, 2 |
| 512 requests | 34, 31 | 333, 872 | 0, 0 |
| **Half, 120 ms and 512 requests** | 35, 33, 29 | 267, 773, 2,255 | 0, 0, 0 |

Ignoring earlier writes raised the p50 during the overload from about 450 to 600 ms, and was dropped. A constant target of 120 ms would throttle
one-core machines, whose p50 reached 129 ms without overload.

On an idle machine, four cores sustain 48,000/s. At 96,000/s, alternating and verified:

| Code | Confirmed/s | Worst local p99 before, ms | From 2 s after, ms | Local p50 in the first second after, ms |
| --- | --- | --- | --- | --- |
| Before | 67,466, 58,783, 55,827 | 111, 184, 196 | 120, 197, 287 | 272, 231, 272 |
| **All changes** | 48,215, 63,585, 66,318 | 296, 126, 131 | 234, 165, 147 | 169, 164, 84 |

So the earlier code also recovers in time there. The changes lower the p50 during the overload from about 340 to 220 ms. Throughput varies
more between runs than between versions, and the slow runs are slow before the overload too. Five rounds of 66,000, 96,000 and
128,000/s confirmed medians of 56,900, 60,500 and 61,400/s. None of the 28 runs with the changes on the idle machine had an election.

`bulk` confirmed 400,000, 404,000 and 463,000/s before and 386,000, 57,000 and 429,000/s after, on a host whose other tenants took 395 CPU-seconds from
the slow run. On 16 shared cores, its first four seconds averaged 388,000, 408,000 and 349,000/s before, and 398,000, 345,000 and 372,000/s
after, and both versions recovered from a stall within 2 s. A loss of a few percent cannot be excluded.

## The runs of 7901c6f

These predate [the one-commit confirmation](one-commit.md). The first three are the last row above.

`CLUSTER_CORES=0-3 taskset -c 8-31 scripts/overload.sh 48000` runs `peak` on a dev cluster that is confined to four cores:
24,000 payments/s, then 96,000/s for 10 s, then 24,000/s again. Commit `7901c6f`, on the [idle machine](../docs/performance.md#method), after 40 GiB
of its memory had been touched once. Those cores sustain 48,000/s: 0.2% of the payments time out at that rate and 3% at
54,000/s (two runs and one).

| Figure | Three runs at twice the sustainable rate |
| --- | --- |
| Confirmed per second during the overload | 48,200, 63,600, 66,300 |
| The same over the highest median below, 61,400 (target 90%: **missed** once) | 79%, 104%, 108% |
| Worst `local_p99_ms` of a second before it | 296, 126, 131 |
| The same from 2 s after it | 234, 165, 147 |
| Resident memory of the largest node, before and after, MiB (at 48,000/s: 104 and 249) | 120 and 256, 111 and 271, 114 and 269 |
| Elections, false refusals, unknown outcomes and violations | 0 |

Capacity varies between runs, and the first run was slow before its overload too. Five further rounds ran three rates in turn,
without the final verification. In each, 96,000/s confirmed 90 to 100% of the round's maximum. None had an election.

| Offered/s | Confirmed/s, median and range | Worst p99 before, ms | From 2 s after, ms | Largest node after, MiB |
| --- | --- | --- | --- | --- |
| 66,000 | 56,900; 52,500 to 61,700 | 133 to 189 | 123 to 210 | 255 to 271 |
| 96,000 | 60,500; 53,100 to 64,700 | 108 to 219 | 129 to 210 | 264 to 286 |
| 128,000 | 61,400; 50,900 to 67,500 | 121 to 237 | 99 to 196 | 261 to 293 |

The generator's lag p99 exceeded its 10 ms limit in one run at 96,000/s (14 ms) and in all at 128,000/s (19 to 47 ms). When
other work slows the cores, recovery can take over 2 s.

## Open

- When other work slows the cores, recovery can still take over 2 s.
- Admission does not see the replication lag.
- A leader that stalls for over 230 ms without warning is still replaced. On two cores, a preferred leader still often loses
  the first election.
- Where latency exceeds 200 ms at any load, as on starved cores or a very slow disk, the limit falls to 128 although
  larger batches would confirm more.

## The limits at b49466a

One controller limits a node's requests in flight, between 128 and 131,072: the limit falls while four in five local
writes take over 200 ms, including the wait for the event loop. Above it, a stream's operations are rejected with a retry delay. JSON requests and
unary gRPC calls cost nearly as much to reject as to execute, so they queue for up to three quarters of their timeout, and rejections are paced
toward 2,000 per second. Freezes bypass the limit and the queue.

A request has one deadline: its arrival plus its timeout. With 1,024 HTTP connections open, requests also queue for parsing, and on Linux the
arrival is then that at the socket.

[Fair admission](fair-admission.md) later removed the target of 120 ms, and made the limit reject only the clients with the most calls.
