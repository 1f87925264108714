# CPU time per payment

## Problem

At the peak on one-core machines, a shard's leader uses 25 to 28% of its core in the process, and a follower 14 to 18%. The leader's machine is 60% busy in all,
so it saturates when its host takes 15%. Random IDs halved `bulk` as the history grew.

## Method

Everything below ran on four cores of a shared 32-core virtual machine with a load average of 80 to 170, and without hardware counters. Nodes were pinned, with one Go processor each.
Alternating runs of one binary differed by 15% in CPU time. So the comparisons under `peak` run two clusters **at the same time** on the same cores, which gives both the same
noise. That does not work for `bulk`, whose closed loops then compete. Profiles are from `perf record -e cpu-clock -g` at 3 to 4 kHz, since Go's own gave under 200 samples per node.

## Against the last release

Two regions of three nodes, one shard, `peak` at 7,000/s for 10 s with 100,000 accounts. Cells are `cpu_us_per_payment` of simultaneous runs, `74d0812` first.

| Candidate | Pairs | Difference |
| --- | --- | --- |
| `613a29bf`, before this work | 149.5, 158.2; 151.9, 156.3; 147.4, 153.9 | +5.8%, +2.9%, +4.4% |
| With the changes below, and unrelated ones of the same hour | 129.6, 128.3; 151.3, 153.5; 155.3, 158.7 | -1.0%, +1.4%, +2.2% |

A comparison of profiles showed no single large regression. The clearest new cost is the `getrusage` of every tick, at 0.6%. It stays, because the
[lateness meter](slow-machines.md) needs the CPU time of the tick before a late one. In all six pairs the candidate had the lower `on_time_share`, by 0.002 to 0.015 and once by 0.11.
That was not explained.

## Where the time goes

A leader with three regions, `peak` at 12,000/s in all from SDK clients; and one behind two gateways, at 3,000/s over unary gRPC. Percent of the process's samples:

| | SDK | Gateways |
| --- | --- | --- |
| Event loop | 53 | 51 |
| Of it: applying entries | 13 | 8 |
| Serving calls | 7 | 3 |
| Ticks | 7 | 8 |
| Writing to peers, with the system calls | 7 | 10 |
| The outbox | 2 | 4 |
| Threads that write files, mostly the write-ahead log | 13 | 18 |
| Scheduler and network poller | 7 | 11 |
| Allocation, wherever it is called | 8 | 7 |

The profile is flat: in user space, no function has 2% by itself.

## What each change gains

| Change | By itself |
| --- | --- |
| `Index.Prefetch` probes the filters for 32 writes at once | See below |
| The utilization sampler reads only what it uses | It was 2.2 to 2.9% of a pinned node's samples, and is now under 0.05%. Most of that was `/proc/stat` for 32 cores, which a pinned node discarded. A node that has its machine to itself still reads that file, and gains only the rest, by estimate under 1%. |
| The router's slots shrink after a burst | Its sweep scanned every slot that the opening of the accounts had needed, 50 times a second: 0.86% of all nodes' samples before, and 0.15% after. |
| A group reuses the buffer of its log records | It was 12% of the bytes that a follower allocated, and 4% of a leader's. |
| An account read's response is one allocation, and two closures are bound once | `BenchmarkNewAccountResponse`: 665, 655, 653 ns and 6 allocations before; 555, 549, 550 ns and 2 after. The closures were two more per read. |

Together, the three nodes of a region allocated 1.36 million objects and 384 MB in 10 s instead of 1.58 million and 408 MB (one sampled run each).

### Random IDs

A random ID probes one line of every run's filter. Each probe missed the cache, and the lock and the fault handler around it kept the next one from starting meanwhile.
`Prefetch` copies the lines of a whole batch under one lock per run, verifies them, and marks in each run the keys that it excludes. Runs are immutable, so a mark stays true,
and a run that appears later has none. A damaged line marks nothing, so `Find` reports it as before.

| | Before | After |
| --- | --- | --- |
| `BenchmarkIndex/random`, 20 million keys in 17 runs: ns per absent key | 3,573, 3,611, 3,739 | 1,243, 873, 1,299 |
| `bulk --random-id-share 1`, three nodes, 20 s, alternating: CPU µs per payment | 14.6, 15.0, 14.2 | 12.5, 10.7, 10.9 |
| Confirmed per second | 129,000, 136,000, 147,000 | 118,000, 183,000, 178,000 |
| The index's share of that profile, in 12 s runs | 30% | 15% |

The rate also depends on the shared disk, which the first pair shows. The simulator's files are not mapped, so only the tests of `internal/storage` and those with real nodes run this path.

## What did not help, or was left

- **Wrong guess: ticks do much work that does not depend on input.** A third of a leader's tick is the placement of rights, which follows the payments. Apart from the router's sweep, no other part has over 0.7% of the samples.
- **Wrong guess: allocation is a large gain at the peak.** It is 6 to 8% there, spread over dozens of sites, and etcd raft has about a quarter of the objects behind gateways. Encoded envelopes are 7 to 11% of the bytes,
  but under 2% of the time with their encoding. Reusing them needs a new rule of ownership for the outbox, the relay and the transport.
- **Reads that return `EAGAIN`.** All reads of sockets and pipes are under 5% of the samples. Go's poller clears a socket's readiness before each read, so skipping the attempt could lose a wake-up.
- **A commit is three requests to this disk:** the data, the inode and a flush. The file system is ext4 without a journal, and the profile shows it writing the inode during each synchronous write, probably for the
  modification time. That is 3.5 of the 12.4 points of the log's writes. A file system with a journal was not measured.

## The write-ahead log's second write: the designs

A frame overwrites only [filler](bugs/k16-damaged-last-frame.md), so that an unwritten sector proves that the frame was never durable. The third design was [built later](write-once-log.md).

| Design | Assessment |
| --- | --- |
| No filler; a valid block of an older frame is the proof | Safe, but a write torn inside a 4 KiB block makes the tail uncertain. With one more node down, that stops the shard, which the filler prevents. |
| Store the checksums of a recycled segment's sectors, 128 KiB instead of 16 MiB | A new sector can equal the old one, as padding does. A damaged, acknowledged frame would then pass as torn. The writer would have to detect that and erase first. |
| **Every 512-byte sector ends in its frame's sequence and a checksum** | The most promising. An intact sector of an older sequence proves what filler proves, so only a new segment needs filler. It costs 1.6% of the space, and a new block format behind a cluster version, which recovery, the correction of flipped bits, salvage and restore must all read. The sectors of a dropped frame must still be erased, and segments of the old format once. |
| Write the filler without `O_DSYNC`, and sync once | As safe, but it keeps the bytes. With `dd`, 16 MiB took 20 to 41 ms (median 25) instead of 25 to 58 ms (median 35). |

That the filler causes the [lower rate of `bulk`](cost-of-the-fixes.md) is still unconfirmed, since the disk was shared with other work.

## The second pass: page walks, cache misses and stalls

The method is the same, on four cores of a machine with a load average of 50 to 300. Figures in pairs are from simultaneous clusters, which here also ran `bulk`: its rates then mean little, but its
CPU time per payment is comparable. Pairs of one variant still differed by up to 5%, so a smaller gain is known only from a profile.

A leader of 3,000,000 accounts at 14,000 writes/s and as many reads spent 5% of its time on finding the accounts of reads. That is 1.8 µs for three dependent loads, or **600 ns per cache miss**: in a virtual
machine, each also misses the TLB, and walks two page tables.

| Change | Measured with | Before | After |
| --- | --- | --- | --- |
| The heap on transparent huge pages | `bulk`, three shards, µs per payment | 10.3, 10.4 | 8.9, 9.0 |
| | A prototype in `peak` at 14,000/s: the leader's share of a core | 37.3, 36.9% | 35.0, 33.8% |
| Reads are prefetched, a write reuses the keys of its prefetch, and a bitmap precedes the set of deferred writes | `peak` at 14,000/s, µs per payment | 33.7, 36.4 | 30.2, 35.0 |
| Of that, reusing the keys and copying postings less | Instructions per applied transfer, by callgrind | 5,890 | 5,370 |
| A leader prefetches its lookups of random IDs; calls and responses share allocations | `bulk --random-id-share 1`, 64 MiB of local history, µs per payment | 14.6, 15.0 | 14.1, 14.3 |
| Of that, decoding an envelope into slots | `BenchmarkDecodeEnvelope`, 32 calls and 32 replies: µs, allocations | 50, 206 | 28 to 31, 39 |
| | `peak` at 4,000/s through two gateways, µs per payment, one pair | 172 | 176: no gain at that rate |
| The filter of archived IDs is searched for 32 keys at once | `BenchmarkCompactIndexMiss`, two runs, µs per absent ID | 1.07 to 1.36 | 0.70 to 0.90 |
| A fingerprint prefetches its key slots | `BenchmarkComputeFingerprint`, ms | 0.80 to 1.07 | 0.55 to 0.58 |
| [The write-ahead log writes each byte once](write-once-log.md) | `bulk`, disk bytes per payment on three replicas | 947, 974 | 662, 671 |

The runtime has no option for huge pages, so the node allocates a large object, advises it, and frees it. **The cost:** on this virtual machine, whose host backs memory on demand, the first touch of a huge page
stalls for 5 to 7 ms. That happened 0 to 4 times in 25 s of steady load, and up to 5 times a second while the heap grew. The earlier [rejection of huge pages](single-machine-performance.md#throughput) feared that
stall, and a later trial covered only 25 MB of the heap. A machine that is short of free memory may also compact it in the fault, which was not measured.

### Against `74d0812`

This includes unrelated changes of the same day. One region has three one-core nodes, and the generator has the fourth core.

| | `74d0812` | Now |
| --- | --- | --- |
| `peak` at 14,000/s, simultaneous: µs per payment | 60.5, 59.9 | 34.3, 34.6 |
| `bulk` with random IDs, simultaneous: µs per payment | 18.5, 18.7 | 13.9, 14.7 |
| `bulk`, three shards, alternating: thousand payments/s | 251, 239, 263 | 317, 184\*, 312 |
| µs per payment; p99 in ms | 9.1, 9.5, 8.9; 476, 544, 612 | 7.0, 8.5\*, 7.3; 207, 2,047\*, 192 |
| `bulk`, one shard, alternating: thousand payments/s | 260, 99\*, 186 | 267, 21\*, 156 |
| µs per payment | 7.5, 11.3\*, 8.6 | 6.1, 89.5\*, 8.1 |

In the starred runs, other programs had exhausted the machine's memory, and the disk stalled for seconds. With three shards the generator's core is now about 90% busy and the nodes' 77%. So 312,000 to 317,000/s, which is 2.7 times the
115,000/s that TigerBeetle had on another day, is not the nodes' limit. With one shard, the leader's core is.

### Stalls

A stall is a run of over 2 ms of consecutive samples of one cause, in `perf record` at 4 kHz. It is CPU time, so other programs add nothing. The node had two regions, 3,000,000 accounts and an archive in a directory. One run each.

| A leader's stalls: number, longest in ms | Before: 25,000/s for 20 s | After: 20,000/s for 25 s |
| --- | --- | --- |
| Storing another region's mirror | 123, 8.0 | 0 |
| Garbage collection: marking | 25, 5.3 | 25, 5.8 |
| Sweeping | 14, 4.0 | 10, 4.5 |
| Applying entries and serving calls | 14, 2.8 | 1, 2.3 |
| Reading the archive | 2, 2.8 | 1, 3.8 |
| Share of the time | 2.3% | 0.5% |

The mirror went to a shard's first replica, which is its preferred leader. It now goes to a follower, which has those stalls instead, and which the quorum hides. Half of their time is the creation of files on ext4 without a journal.
A gateway at 6,000 requests/s had one collection and three sweeps above 2 ms in 15 s. No table growth or index build of a leader reached 2 ms. In a saturated `bulk`, applying a cut takes up to 6 ms.

### Limits, and what stands in the way

A replica in `bulk` needs 2.3 µs per payment. By estimate, the limit is 0.5 µs: five overlapped cache misses of 35 ns, 220 bytes that are copied, checksummed and encrypted about five times, and 1,000 instructions.

| Share of such a node, % | | What remains |
| --- | --- | --- |
| Applying writes and credits | 37 | 5,000 instructions per transfer, in functions of which none has 10% of them. Only a second apply path for plain transfers would halve that. |
| Of it, prefetching | 9 | An account's slot, row and ID are three dependent misses |
| The kernel | 18 | Mostly the disk |
| The leader's calls and replies | 13 | |
| The client API | 7 | |
| The archive, audits and the index | 9 | |
| Garbage collection | 4 | A request and its response are 1 KB, since their messages have about 30 and 40 fields. Reusing them needs a rule of ownership from the API to the leader. |

With random IDs, a leader still decodes about 60 entries in each run of the filter. A block format with a skip offset would halve that.

**The tail of `bulk`** is in the client: in a run with five regions, 2.54 of the 2.61 s of the p99. A node rejects writes once its queue passes 200 ms, or a leader's 500 ms. The SDK then shrinks its window, and sends the newest
calls first, so in a closed loop the rejected ones wait until the window has reopened. `74d0812` rejects too. The rules were not changed.

### What failed

| Attempt | Result |
| --- | --- |
| Profile-guided optimization, from the profiles of `bulk`, `peak`, gRPC and JSON | 8.5 and 8.6 µs without it in `bulk`, and 8.8 and 9.5 with it; 40.0 and 40.1 in `peak`. It also recompiles every dependency. |
| `PREFETCHT0` in assembly instead of loads | `BenchmarkApplyTransfers` on small pages: 820 to 1,040 ns before, and 980 to 1,190 after. `bulk` differed by +2, -16 and -3%, and remote postings by nothing clear. |
| Wrong guess: garbage collection is what makes payments late | It takes 2 to 3% of a leader's CPU time, in stalls that cover 0.5% of the time |
