# Load generator

## Problem

One tool must produce 60,000 open-loop payments/s over 40 million accounts, and 600,000/s in a closed loop, while it
records every answer for the checker and nodes fail. The simulator must run the same traffic from a seed.

All figures: shared 32-core AMD EPYC with other load, `GOMAXPROCS=4`, the SDK, five regions of one node in a separate
process that confirms everything at once. They measure the generator only. Versions ran alternately.

## Workload model

| Question | Choice | Rejected |
| --- | --- | --- |
| Account attributes | A hash of seed and index; no memory per account | A table: 9 bytes or more per account, in every simulator run too |
| Zipf 1.0 | Rejection-inversion, constant memory | `math/rand`'s Zipf needs an exponent above 1; a cumulative table takes 8 bytes per account |
| When a hot account is depleted | A balance modelled from the schedule | Reacting to refusals: the traffic would depend on the policy under test, and a false refusal would earn a top-up |
| Parts | Every part draws all arrivals and drops the others' | A seed per part: the parts would disagree about the hot account |
| `retail`'s read | After the payment | Before it: a policy that moves rights on reads would always be warned |

Generating one operation takes 0.31 µs for `bulk` and 0.69 µs for `peak` at 40 million accounts (`BenchmarkGenerateOperation`).

## Closed-loop throughput

One goroutine builds requests ahead. A second, the dispatcher, owns the checker and the metrics, so neither has a lock.
`bulk`, 3 s:

| Version | Payments/s, three runs | CPU per payment |
| --- | --- | --- |
| Refill 512 at a time | 580,000; 632,000; 650,000 | 4.9 to 5.3 µs |
| Refill 8,192 at a time | 553,000; 559,000; 685,000 | 4.1 to 4.7 µs |
| The same, and `Submit` on a goroutine per batch of 128 or more (chosen) | 797,000; 756,000; 729,000 | 4.6 to 4.9 µs |

I expected larger batches to raise throughput. They only saved CPU: the profile showed the dispatcher at a full core, a
third of it encoding inside `Submit`. Moving that off the dispatcher gave the gain, and the limit is now the four cores.
Large batches raise the p50 from 1.5 ms to 14 ms, which `bulk` accepts by definition.

## Open-loop pacing

`peak` at 60,000/s with its reads, 5 s:

| Version | Cores | Lag p99 | Latency p99 |
| --- | --- | --- | --- |
| Wake for every arrival and answer | 2.7; 2.7; 2.8 | 0.9; 1.3; 0.8 ms | 4.2; 7.8; 3.9 ms |
| Send at most every 250 µs, never wake for answers (chosen) | 2.0; 2.1; 2.0 | 1.1; 1.1; 1.0 ms | 2.7; 2.9; 2.3 ms |

The second row also includes the goroutine per large batch, which batches of this rate rarely reach. In the first, a fifth
of the CPU went to socket writes. Answers are timestamped on the SDK's goroutine, so handling them late adds no latency.

## Outages

The server process was paused for 6 s at 30,000/s. Every payment was resolved, but the run was invalid.

| Version | Lag p99 |
| --- | --- |
| Handle all waiting answers, then send | 25; 36; 19 ms |
| At most 2,048 answers between sends (chosen) | 34; 15; 13 ms |
| The same with `GOGC=off`, one run | 5.2 ms |
| The same on 8 cores, one run | 5.7 ms |

My guess was the burst of answers after the pause. Bounding it gained little that three runs can show; most of the lag is
garbage collection while some 250,000 requests are outstanding. The bound stays because the burst grows with the outage.
Retries are limited to 50,000/s and 500,000 queued; further payments wait for the final verification, which keeps their IDs.

## Summaries after the run

`on_time_share` excludes justified refusals, which are known only after the checker's last pass. So the run keeps 8 bytes
per payment and builds the histograms afterwards, one second at a time, instead of keeping two histograms per second.

## CPU per payment against a real cluster

Against a dev cluster, on 8 of 32 busy cores, `bulk` cost the generator twice what it did against the stub server. The profile
was mostly cache misses. Three alternating runs of 4 s: 9.9, 9.5 and 9.9 µs per payment before; 5.8, 5.7 and 5.7 µs after.
The changes were measured together; the shares are from the profile before them.

| Cost | Share | Change |
| --- | --- | --- |
| The SDK's deadline scan | 10% | Scan only when a deadline can have passed |
| The answer callback wrote to the request, cached on another core | 10% | Queue the result beside the request's pointer |
| The checker's map of pending IDs | 8% | Pages of 64 consecutive writes |
| Messages built on one core and encoded on another | part of `Submit`'s 15% | Build them on the encoding goroutine |
| Garbage collection | 6% | A ballast, so that the heap grows by at least 256 MiB between collections |

The profile is now flat: no function has more than 5%.

## Several generators

1,000 nodes need more operations and connections than one process has. The checker's bounds on a read need every write to
that account on one clock, and a merchant is paid from every part.

| Option | Verdict |
| --- | --- |
| Merge histograms only | Answers go unchecked, and false refusals cannot be told from justified ones |
| Check each part's record by itself | Unsound: credits and debits from other parts are missing |
| Trust the machines' wall clocks | Skew would be reported as violations |
| **Send all records to part 0, with intervals widened by the clock error** | Sound. One machine holds the record. |

Across regions the error is a round trip, up to 250 ms, and `retail` reads 100 ms after the payment, so widening alone would
have disabled the read-your-writes check. A read now names the customer's last confirmed write, which the generator knows to
precede it, and the checker treats that write as certain whatever the times say.

Part 0 reserves each part's range of the record from its header, so all parts decode concurrently into place, with no second
copy. `Check` divides the accounts among the cores. Seven processes at 30,000 payments/s against a dev cluster passed with a
clock error of 0.14 ms.

## The cost of the generator

It uses at most 8 unless `GOMAXPROCS` is set.
Measured with `GOMAXPROCS=4` on a shared 32-core AMD EPYC, through the SDK, against a local server that
confirms everything at once:

| Command | Result |
| --- | --- |
| `--workload bulk --duration 3s`, three runs | 691,000, 797,000 and 899,000 payments/s on 3.7 cores |
| `--workload peak --rate 60000 --accounts 10000000 --duration 60s` | 2.0 cores, lag p99 1.0 ms, 2.1 GB peak. Opening took 10 s and checking 10 s. |

The generator's own lag is part of every latency. Allow 8 cores for fault runs at high rates: when all servers paused for
6 s at 30,000 payments/s, lag p99 was 13 to 34 ms on 4 cores and 6 ms on 8.

The record takes 52 bytes per account, 60 per payment and 40 per read. That computes to 5.7 GB for 10 minutes of `peak`
at 60,000/s with 40 million accounts. The garbage collector adds a quarter, and 256 MiB.

## A thousand nodes

The target run has 40 million accounts, 132 million payments, 62 shards and faults. These figures are from a shared 32-core machine with a
load average of 50 to 190, so only CPU times and counts compare. The server was a stub with 190 listeners and 62 leaders per region, without
TLS, that answers reads after 200 ms. It keeps no history and few IDs, so its runs show costs, not correctness. Each figure is one run.

### The generator

| `peak` at 75,000/s, `GOMAXPROCS=8` | A collection every | CPU per collection |
| --- | --- | --- |
| Before | 1.2 s | 210 to 740 ms |
| 1 GiB between collections, and cached tokens no longer keep their results alive | 4.5 s | 150 to 270 ms |

The two changes were not measured apart. A payment with its read allocates about 3 KB and costs 15 to 19 µs, of which the dispatcher's
goroutine has 15%. The effect on the lag could not be measured on that machine.

**A late generator never recovered.** At 220,000/s over five starved parts, one reached 13 million outstanding requests. A late step sent
8,192 requests and handled 2,048 answers, so the limit from [Outages](#outages) was itself a leak. A step now also handles as many answers as it
sent. In the next run, at 100,000/s, latencies reached 37 s and the parts recovered.

### The collector

`go test ./internal/testtools/bench -run - -bench Collector -benchtime 1x -cpu 8 -recorded-seconds 55` has a quarter of the target's record.

| Step, in CPU seconds | Before | After | Change |
| --- | --- | --- | --- |
| Group by account | 12, on one core | 32, on eight | Each worker scans the record for its range of accounts |
| Check the parties | 18 | 10 | Load the openings of 64 writes together |
| Sweep the accounts | 56 | 37 | Load an account's records together |

The record takes 53 bytes per payment on the wire, with reads and openings and without the latencies. With a tenth of the target, five parts and
950 listeners, the transfer took 4 s, the verification 9 s and the check 12 s, with 2.0 GB live. The verification now overlaps its regions and
listings, since a read of a region with many shards takes about 200 ms, and there were 150 of them in a row.

### Found by reading

- **The payee tables would still be filling.** Opening gets faster with the shard count, but every node copies every account, and under load
  at [70,000 a second](payee-table.md#the-fill). The load now waits for the tables.
- **A second run's accounts would not fit** in the tables of 4 GiB machines. `--reuse-accounts` records each current balance as an opening, and
  requires the earlier entries of a listing to add up to it. The traffic has its own seed: a repeated schedule would find its rights in place.
  A surge within the first run was rejected, since an overload there would invalidate the whole report.
- **`catch_up_seconds` could be too low.** A leader that missed a poll counted as caught up. The time also ran from the last link that came back,
  so any later failover among 310 leaders restarted it. State is now kept by shard, and the time runs from the median shard's heal in the longest outage.
- **One destroyed node delayed its region's samples** by the poll's timeout, and halved their rate. Samples now count on arrival.
- **Any failure lost every figure.** Each part now prints an unchecked report of its own payments. Checking the surviving parts' records is unsound.

`valid` still takes the worst part's lag. A percentile over all parts would pass more often, and would hide one slow generator.

### On real machines

One region of 190 one-core nodes and 60 shards, 40 million accounts, two 8-core generators and a collector, at `bb278c5`. Both reports were valid, without a violation.

| Rate per generator | CPU per payment | Lag p99 of each | `on_time_share` of each | Transfer; verification |
| --- | --- | --- | --- | --- |
| 60,000/s for 25 s | 33 µs | 1.4, 9.2 ms | 0.975, 0.654 | 12 s; 8 s |
| 90,000/s for 110 s, four nodes destroyed | 28 µs | 4.6, 6.5 ms | 0.918, 0.890 | 22 s; 11 s |

Two equal generators saw very different latencies from the same nodes, so a generator's machine or its network path can dominate a valid report. The cause was not found.

**Wrong guess: 60 shards would open the accounts in 25 s.** It took 92 s, and the payee tables 27 s more; no payment then needed a lookup. Reading the
balances for the second run took 95 s, which is 40,000 outstanding reads per generator at 185 ms each. That limit is now 120,000; its effect is not measured.
