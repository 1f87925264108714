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

## The write-ahead log's second write: not changed

A frame overwrites only [filler](bugs/k16-damaged-last-frame.md), so that an unwritten sector proves that the frame was never durable. These designs were reasoned about, and none was built.

| Design | Assessment |
| --- | --- |
| No filler; a valid block of an older frame is the proof | Safe, but a write torn inside a 4 KiB block makes the tail uncertain. With one more node down, that stops the shard, which the filler prevents. |
| Store the checksums of a recycled segment's sectors, 128 KiB instead of 16 MiB | A new sector can equal the old one, as padding does. A damaged, acknowledged frame would then pass as torn. The writer would have to detect that and erase first. |
| **Every 512-byte sector ends in its frame's sequence and a checksum** | The most promising. An intact sector of an older sequence proves what filler proves, so only a new segment needs filler. It costs 1.6% of the space, and a new block format behind a cluster version, which recovery, the correction of flipped bits, salvage and restore must all read. The sectors of a dropped frame must still be erased, and segments of the old format once. |
| Write the filler without `O_DSYNC`, and sync once | As safe, but it keeps the bytes. With `dd`, 16 MiB took 20 to 41 ms (median 25) instead of 25 to 58 ms (median 35). |

That the filler causes the [lower rate of `bulk`](cost-of-the-fixes.md) is still unconfirmed, since the disk was shared with other work.
