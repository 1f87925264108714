# Five regions on one 32-core machine

## Problem

The targets were `peak` at 60,000/s with `local_p99_ms` at most 10, `bulk` at 600,000/s and 1.4 µs per payment per replica,
and 96 bytes per account. The baseline had 29 to 32 ms, about 360,000/s at 2.8 µs. **Only the memory target is met**:
18 to 20 ms, about 370,000/s at 2.5 µs, and 77 to 82 bytes.

Comparisons are three alternating runs on an otherwise idle virtual machine, all listed. Its host has other tenants: a star
marks a run in which the virtual CPUs waited over 25 s in total for the host's. The first run on a new machine is also slow.

## Roofline

| Resource | Supply | Demand per payment | Limit |
| --- | --- | --- | --- |
| Disk bandwidth | 1.35 to 1.5 GB/s with 15 `dd` writers (once 2.2); `bulk` reaches 1.8 | 15 replicas × 290 to 330 B | **about 400,000/s** |
| CPU | 32 cores | 38 µs in the nodes, 7 in the generator | about 700,000/s |
| Syncs | 19,000/s at 0.65 ms | 11,000 to 18,000/s at 60,000 payments/s, 0.65 to 1 ms each | see below |

A replica's bytes, from the formats: 108 of postings, 36 of arrivals, about 110 in the write-ahead log, and the rest in the
index, images and new log segments. 600,000/s on this disk allows about 190. Getting there takes a design in which remote
postings are written once, not to both the write-ahead log and the stream log, and smaller records. [Smaller records](bytes-per-payment.md) later sufficed for that.

A transfer is two commits in sequence. Each waits half a round for the entry in flight and then takes a round, so it takes
three rounds plus the client's two hops. A round is two messages, the rest of a sync in flight, and a sync: 1.6 to 2.7 ms at
this load. That gives the measured p50 of 6.5 to 10 ms. At 2,000/s, with little queueing, p99 is already 8.4 to 9.5 ms, and
deposits, which take one commit, had a p99 of 12 ms against 19 for transfers at 60,000/s. So 10 ms needs both one commit per
transfer and a disk per node. Confirming after the debit alone was not built.

## Throughput

| Change | Result | Kept |
| --- | --- | --- |
| A flat table from ID to key, and prefetching for 32 writes, credits or staged records at a time | CPU per payment 80*, 48.1, 49.6 µs before; 60, 49.6, 46.7 after. Throughput unchanged. | Yes, but the gain is within the noise |
| 122,880 outstanding payments instead of 40,000 | 371,000 to 395,000/s in four of six runs, lower in the others, with p50 280 ms instead of 95 | No |
| Transparent huge pages, in a microbenchmark of 128 MiB on a loaded machine | A dependent load takes 207 ns instead of 270, but first touch takes 7 ms per 2 MiB instead of 1.1 | No: that would stall the event loop |

Wrong guess: the profile showed the event loop busy with cache misses, so I began there. The disk's counters then showed
that it was already saturated. They should have been read first.

## Latency at 60,000/s

Temporary counters timed each turn of the event loop. About 100 turns per second in the cluster took over 3 ms, and
three quarters or more of that time was in turns that were preempted. Threads waited for a CPU for 45 s per 80 s that they ran,
while over 40% of the CPU time was idle.

| Change | `local_p99_ms` before | After | Kept |
| --- | --- | --- | --- |
| **Pin each node to two CPUs** | 106*, 34.0, 29.7 | 30.8, 22.2, 18.9; CPU 232 to 207 µs; long turns down by two thirds | Yes |
| No `RoundInterval` and no `SpacingPerPeer` | 57.9*, 30.4, 27.0 | 30.0, 32.1, 28.1 | No: a round outlasts both anyway |
| Followers apply after the sync and the messages have started, with the default timer slack | 79.4, 26.5*, 30.2* | 34.8, 32.0*, 32.5; CPU up 6% | No |
| 2 threads per node instead of 4, and 6 in the generator instead of 32 | 54.1, 1,277*, 34.8 | 36.5*, 32.2, 31.3; the generator's lag p99 fell from 5.6 to 1.7 ms, syncs were no faster | Only the generator's cap, as 8 |
| An audit step of 2,048 accounts instead of 16,384 in small shards | Steps took 4 to 8 ms, and the audit's second had 18 to 31 | That second has 12 to 15 | Yes; measured only together with a faster audit loop |

The first two or three seconds of a run still have 19 to 29 ms. I did not find out why.

## Trade-offs

`peak` at 60,000/s with 300,000 accounts for 4 s, pinned. All variants ran in turn on one machine.

| Variant | `local_p50_ms` | `local_p99_ms` | Server CPU, µs | Generator CPU, µs |
| --- | --- | --- | --- | --- |
| **Default**: to the leader, batch interval 1 ms, 4 shards, cuts every 20 ms | 11.0*, 6.8, 6.6 | 39.6*, 17.6, 17.3 | 235*, 207, 203 | 39*, 36, 35 |
| To any node (`--disable-leader-routing`) | 9.8*, 6.9, 7.5 | 24.5*, 20.1, 22.5 | 228*, 229, 229 | 37*, 36, 36 |
| `--batch-interval 0` | 6.9*, 5.3, 6.1 | 18.0*, 16.5, 18.5 | 221*, 223, 220 | 51*, 50, 50 |
| `--shards 9` | 7.8*, 7.2, 10.2 | 24.5*, 28.2, 28.3 | 228*, 233, 217 | 36*, 35, 36 |
| Cuts every 10 ms | 6.9, 6.4, 11.8* | 19.0, 16.6, 30.5* | 215, 212, 197* | 36, 35, 36* |

- Sending to the leader saves about 4 ms of p99 and 10% of the servers' CPU.
- No batch interval saves about 1 ms of p50 and no p99, for 8% more CPU in the servers and 40% more in the client.
- More shards per node only add messages and tail latency.
- Cuts every 10 ms leave local payments unchanged. They shorten `p99_ms`, that of borrowing payments, from 326 to 309 ms, for 4% more CPU.

All four defaults stay.

## Memory

A row is 64 bytes with five regions, an ID's length 1, and the table from ID to key 10 to 15. `BenchmarkAccountMemory` measures
82.3, 78.0, 77.9 and 77.3 bytes at 0.25, 1, 3 and 10 million accounts, without the ID.

## After confirmation by one commit

The targets became a `local_p99_ms` of 10, and `bulk` at 1.5 times the rate of `99caaee` with 1.8 µs per payment per replica.
The medians of `af98bb8` are 9.9 ms, 1.11 times and 1.96 µs ([all runs](../docs/performance.md#figures)), so **both `bulk` targets
are missed**. These are the gains of all commits together. The CPU changes (`b7faf08`, `068ac2e`, `81f9ab1`, `d354c84`) have no
recorded gain of their own.

| Resource | Supply | Demand per payment | Limit |
| --- | --- | --- | --- |
| Disk bandwidth | 1.35 to 1.8 GB/s, from the roofline above | 2,770 B | **490,000 to 650,000/s** |
| CPU | 32 cores | 29 µs in the nodes, 5 in the generator | about 920,000/s |

The target of 706,000/s needs 1.96 GB/s, so less CPU alone is unlikely to reach it: a payment must write fewer bytes, for example
by storing remote postings once. A run with the data in memory, which would confirm that, is missing.

The profiles below are one 14 s run each, on a shared machine. `bulk` confirmed over 700,000/s in its first 4 s, and 420,000 to
470,000/s afterwards. The cause of that drop was not isolated. `peak` ran with 2 shards, and only the leaders' nodes are counted.
The rows overlap.

| Share of the nodes' CPU, % | `bulk` | `peak`, leaders |
| --- | --- | --- |
| `Ledger.Apply` | 51 | 12 |
| Of all CPU: remote postings; local writes; unpacking batches | 25; 13; 9 | 4.7; 4.5; 1.8 |
| Memory copies and clearing | 15 | 4.6 |
| System calls, without `futex` | 7.9 | 19 |
| Go's scheduler | 1.6 | 11 |
| Allocation | 5.5 | 7.6 |
| CRC-32C | 5.8 | 1.3 |
| Index inserts; builds | 1.9; 3.6 | under 1.1 each |

At `peak`, a leader with several threads spends more on system calls and scheduling than on postings. Removing all of the remote apply
would save it under 5%. In `bulk`, growing the write-ahead log's pending buffer takes 1.1%, and marshalling a record before it is
copied into that buffer 1.7%. Neither was changed.

## What limits `bulk`

`92b6db5` has 1.18 times the rate of `99caaee`, at 1.90 µs per payment per replica, so **both targets are still missed**. The
target of 699,000/s is above two limits, and removing either alone would not reach it.

| Resource | Observed | Limit |
| --- | --- | --- |
| Disk bandwidth | 1.6 to 1.9 GB/s in the faster runs, at 2,800 to 3,100 B per payment; syncs take up to 7 ms | about 600,000/s |
| The busiest event loop (inferred) | In tmpfs, three times the concurrency gains 3%, and the mean wait for the loop triples | about 680,000/s |

| `b35fdd3`, in turn on one machine | Thousand payments/s | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Defaults | 479 (the machine's first run), 596 | 33, 47 | 989, 241 |
| Data in tmpfs | 647, 660 | 29, 33 | 409, 433 |
| `--concurrency 120000` | 612, 538 | 76, 56 | 2,808, 2,830 |
| Both | 672, 679 | 52, 40 | 2,253, 2,922 |

The added concurrency goes mostly to the tail, which suggests a queue at a few nodes, and not at the generator. The generator was not
profiled. Every node applies all four shards on one goroutine, and `Ledger.Apply` is 68% of the busier loops.

Each change's share of the nodes' CPU, from one 10 s profile of all 15 nodes before and one after, in tmpfs on 16 shared cores:

| Change | Function | Before, % | After, % | Kept |
| --- | --- | --- | --- | --- |
| Unpack short records with copies of constant size | `readPackedBatch` | 9.0 | 6.5 | Yes |
| Size classes between 32 KiB and 1 MiB for gRPC messages | the pool's `Get` | 1.0 | 0.2 | Yes |
| Encode arrivals into the log's memory | the append | 3.6 | 1.4 | Yes, but its caller `applyRecord` went from 17.5 to 17.9, so the stall may only have moved |
| Store an `Activity` field by field | `notifyObserver` | 4.3 | 4.0 | No: within the noise |

**Together they gave no measurable gain** in rate or total CPU. The rows below ran in turn, with the same three seeds:

| Variant | Thousand payments/s | CPU, µs | p99, ms | `speed_handovers` |
| --- | --- | --- | --- | --- |
| `e018bb0` | 548, 563, 526 | 31.3, 27.8, 29.0 | 301, 202, 362 | 8, 5, 4 |
| The four changes | 530, 514, 533 | 28.8, 29.9, 29.4 | 304, 560, 247 | 8, 8, 4 |
| The same, and no leader moves for speed | 578, 538, 564 | 26.1, 30.0, 27.8 | 148, 142, 140 | 0 |

The last variant was also that machine's warm-up, with 460,000/s and a p99 of 2,109 ms.

**Leaders moved for speed between equal nodes under this load**, which cost about 6% and doubled the p99. [That is fixed](leader-choice.md#the-measure).

## With an archive on the same disk

`dev` now archives each region's history to the same disk. `5ea9c98` has 1.06 times the rate of `99caaee`, at 2.0 to 2.2 µs, so **both targets
are missed by more than before**. Rate times bytes was 1.6 to 1.9 GB/s in all its runs, so 1.5 times the baseline needs about 2,400 bytes per payment.

| Bytes per payment, all 15 replicas | Source of the figure | |
| --- | --- | --- |
| Streams | Formats | 1,260 |
| Write-ahead log; four fifths are remote postings | Formats | 825 |
| Arrivals; index; images | Formats | 330; 225; 75 |
| Zeros in new segments of the write-ahead log, once per node | The remainder | about 320 |
| Archives | `archive_bytes_uploaded` | 270 |
| Total | Measured | 3,300 |

Storing remote postings once would leave 2,640, which is still too many. It needs Raft entries that refer to the stream logs, and a sync of
those in every round. Omitting the zeros would only speed up a node's first seconds. Neither was built.

Less CPU did not come from the compiler or the memory system. Each pair ran alternately on one machine, and no change was kept:

| Change to `bulk` | CPU per payment before, µs | After |
| --- | --- | --- |
| Profile-guided build | 30.7, 32.7, 30.6, 29.8 | 31.5, 30.8, 30.1, 29.6 |
| A prefetch instruction for each decoded posting's row, and `MADV_HUGEPAGE` on the heap, which covered only about 25 MB per node | 33.0, 34.3, 34.6 | 32.9, 37.3, 33.7 |

No Go function has over 4.1% of the profile by itself. In one profile, on a busy host, building and storing segments of the archive took about 12%.

Not tried: applying shards on several goroutines, which cannot help while the disk is the limit, and compressing frames of the write-ahead log.
