# Failover at peak

## Goal and method

When a leader is killed or paused at 60,000 payments/s, its shards should confirm again within 500 ms, and local payments on
other shards should stay under 30 ms. `scripts/failover.sh` applies six faults per run. Unless stated otherwise, runs had an idle
32-core virtual machine, and a latency is the p99 of those other payments in the second after a fault.

Temporary logs found the causes: the worst latency per 25 ms after a fault, and the time by function of every turn of the event
loop above 5 ms.

## The stall at the fifth fault was in the test

At 5,000/s, the fifth fault of every run had 53 to 109 ms, also in a region without a fault. The guesses were a simultaneous
checkpoint, a new log segment or the restarted node's I/O. All were wrong. The test appended each confirmation to one slice, on the
goroutine that sends the load. Timed on a shared machine, the append of element 168,488 took 141 ms, 34.7 s into the load.
At 60,000/s, one fault showed almost 3 s in both regions. The record is now in chunks without pointers, and the test process has
the garbage collector settings of `bench` and a thread limit. Limits, timing, workload and seeds are unchanged. The fifth fault
then had 11 ms, in one run with all the changes below.

That exposed a real miss at 60,000/s: 61 to 107 ms after a kill, and 23 to 48 ms after a pause.

## Two bursts

- **Calls.** About 5,000 calls wait for an election. The SDK and the routers resent them at once, in turns of up to 20 ms. Both now
  spread them over at most 120 ms. New calls do not wait, but those that waited finish up to that much later.
- **Cuts.** The region's cuts take no remote postings until the streams reach the new leader: about 0.5 s after a pause, and 0.95 s
  after a kill. One cut then applied them all, in turns of 15 to 40 ms on every node, and a transfer crosses several turns. For 2 s
  after a change of leader, a cut now advances no origin by more than three cut intervals. The backlog therefore takes half its own
  length to apply, which delays debits that borrow.

| Code | After a kill, ms | After a pause, ms |
| --- | --- | --- |
| Neither, three runs | 61 to 107 | 23 to 48 |
| Calls spread, one run | 126, 73, 74 | 40, 35, 34 |
| Cuts paced, one run | 27, 34, 27 | 40, 21, 32 |
| **Both**, three runs alternating with the first row | 13 to 17, and once 31 | 14 to 28 |

The host was busier during the two single runs. Because kills were worse, the first guess was the teardown of the process. The
timeline showed no delay before the election.

## Other causes

| Cause | Evidence | Change |
| --- | --- | --- |
| A restarted replica took the 200 to 300 ms turns of its replay for load, and lengthened its election timeout | The next failover took 439 ms, and 483 ms on a shared machine | Its own stalls do not count for 3 s after a start or a pause |
| A leader built one probe per queued heartbeat response of a resumed follower | On a shared machine, turns of 531 and 681 ms, elections, and then failovers of 1.0 and 1.3 s | See [transport.md](transport.md) |
| The index touched a new memtable's pages at every flush | A turn of 26 ms with 768 page faults | The flushed memtable is reused, for 3 MiB per shard. Not measured alone. |

With pacing also at a region's first election, `TestIncompleteHistoryNeverLooksComplete` failed: two regions applied their net changes
in the same 10 ms poll, and the test sees only the first. That election has no backlog, so it is not paced.

## The limit of 300 ms

The silence was 200 ms plus 30 ms per rank, and the lost leader had a rank too. It is now a heartbeat interval plus the 100 ms that a healthy
one-core machine stalls, plus 30 ms per follower. One run at 5,000/s on a shared machine confirmed again 170 to 175 ms after a kill and 180 to
183 ms after a pause. Other shards had a p99 of 3 to 7.4 ms.

The cost shows with 15 nodes and the generator on two cores, overloaded at 30,000/s for 20 s. The 25 groups won 5 and 11 more terms than they
had handovers, against 0 and 2 before, in two runs each. All four runs also had 49 to 80 handovers, whose cause was not isolated.
Stall learning therefore stays: bounded turns cannot bound the wait for a shared core.

## The second stall after a restart

A restarted node accepted calls, but knew no leader until its periodic notice. It now asks when its replicas start. In the simulator a read
was answered 279 ms after the start before, and 131 ms now. The start waits for the witnesses in other regions.

## Start-up

`BenchmarkShard` with 10 million accounts, 10 million postings after the image, a cold page cache and one thread opens in 4.0 s, in one run.
Of its CPU time, 1.2 s decode the image, 1.2 s index the keys, and 1.1 s replay. But a node replayed 8,192 postings per 5 ms tick, which makes
6.1 s. It now takes eight such steps per tick while the shard has no leader. A whole region's restart was not timed.

## The runs of 7901c6f

These predate [the one-commit confirmation](one-commit.md), and had an election timeout that was 90 ms longer.

`RATE=60000 scripts/failover.sh` kills and pauses each leader of one region under `peak`, with 100,000 accounts. These are three
runs of six faults at `7901c6f`, alternating with `8f3ed3a` on the [idle machine](../docs/performance.md#method). Latencies are those of the second
after each fault. No run had a violation, a false refusal or an unknown outcome.

| Figure | `7901c6f` | `8f3ed3a` | Target |
| --- | --- | --- | --- |
| Time until the shards confirm again | 263 to 277 ms | 266 to 290 ms | 500 ms |
| p99 of local payments on other shards | 13 to 28 ms; **missed** once, with 30.7 | 23 to 107 ms | 30 ms |
| The slowest of those payments | 20 to 29 ms; twice more, 40 and 58 | 31 to 130 ms | |
| Their p99 before the fault | 9 to 28 ms | 10 to 33 ms | |
| p99 in a region without a fault | 10 to 15 ms | 10 to 18 ms | |

At 5,000/s, one run had 263 to 267 ms and a p99 of 6 to 29 ms. The runs came after 40 GiB of the virtual machine's memory had
been touched once. Without that, the first two faults on a new machine had a p99 of 62 and 58 ms.

## At full size

One run of `d17cc27` on 60 one-core machines, with 40,000,000 accounts at 60,000/s for 440 s. It had no violation.

| Second | Fault | Result |
| --- | --- | --- |
| 41 | A leader is killed, and started 1 s later | No confirmation for 213 ms |
| 61 | A leader is paused for 8 s | 202 ms |
| 80 | A real-time process takes half of a leader's core for 50 s | The next windows had 0.953, 0.972, 0.977 and 0.982 on time |
| 127 | A leader loses power | 194 ms |
| 142 | A leader's machine is destroyed | 257 ms. The copy to a node with another replica had **not ended** at 440 s. |
| 157 | All nodes of a region are killed, and started with a cold page cache | They confirmed 11.3 to 13 s after the start, and **stayed late** until the end, since the payee tables were refilled too slowly. |
| 269 | A region is isolated for 120 s | 0.918, 0.921 and 0.936 in the windows of the heal, against 0.96 before and after |

The faults overlapped, so the last two rows include the cost of the rows above them.

A run of `38eac3f` on other machines had the faster copy, the stepwise load and the faster refill. A machine was destroyed at 2 s, and a region restarted at 9 s.

- The copy ended at 191 s. The windows during it had 0.89 to 0.97, which includes the restarted region. The copied shard had 0.75 over the whole run.
- The restarted shards confirmed after 6.6, 12.1, 12.8 and 17.3 s. The hosts of the last three leaders took 9 to 12% of their cores. Those shards were back at 0.9 after about 140 s.

## Open

- A page that the virtual machine has never used costs about 30 µs to touch. In the first run on a new machine, the first two faults had
  62 and 58 ms, with hundreds of page faults per slow turn. The runs above came after 40 GiB had been touched once.
- The streams resume 0.45 s later after a kill. Each kill is the first fault of its node, so the likely cause is that the other regions
  must first connect to the new leader. That was not verified.

## The election timeout at b49466a

A follower campaigns after 170 to 230 ms of silence. That grows by twice the excess over 100 ms of the longest recent stall of
the leader's messages or of its own timer, so that a saturated machine causes no elections. A stall above 800 ms does not
count, nor does a replica's own in the 3 s after that or after its start. One of 800 ms is forgotten within a minute.
For 2 s after an election, each cut takes at most three cut intervals of the remote postings that it held up, so that they delay no other shard.

## Failover after earlier stalls

That rule learned to tolerate the leader that most needed replacing. Stalls that grew step by step never caused an election, and a kill after them took 1.5 s.

Now a stall counts only while the follower's own node is **overloaded**: half of its last ticks were late, or it used the CPU for an eighth of a stall of its own.
A follower also campaigns at once when the other asks for a pre-vote that it cannot win, instead of 30 ms later.

The table has the longest time without a confirmation, in ms, for a client of a gateway. Whichever of three one-core nodes led was stopped once for each
column, 1 s apart, and then killed. These are three alternating runs on a machine with a load average above 100.

| Stall, ms | 130 | 200 | 280 | 400 | 600 | 780, three times | Kill |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e14079b0` | 132 to 136 | 204 to 206 | 282 to 283 | 402 to 410 | 606 to 610 | 782 to 790 | 1,456 to 1,490 |
| Now | 132 to 134 | 175 to 195 | 171 to 182 | 171 to 180 | 173 to 176 | 166 to 179 | 171, 173 and **270** |

The 270 ms miss the target of 250, and were not explained. The simulator has 175 to 185 ms, and no election in 30 s on three machines that each lose 70% of their time.

**Wrong guess: a follower's own stalls are enough to prevent elections in an overload.** With 15 nodes and the generator on two cores at 30,000/s, the leaders
stall for longer than their followers. The table has the terms that were won without a handover, in runs of 20 s.

| Rule | Terms |
| --- | --- |
| `e14079b0`: every stall counts | 19, 14, 12 |
| Only a follower's own stalls under load count, and pre-votes are always granted after 140 ms | 44, 50, 68 |
| **Every stall counts on an overloaded node** | 11, 23 |

So a failover is still up to 1.4 s late if either follower was overloaded within the last minute, and 0.6 s late while a shard sums net changes. A deposed leader gets
leadership back after 2 s without a stall, unless it has become [slow](slow-machines.md).
