# What bounds `bulk`, and a leader's CPU time

## Problem

`bulk` on the 32-core dev cluster was 1.10 times as fast as at `74d0812`, against a target of 1.5, with a p99 of 2.4 s while half of the machine idled. On one-core machines, a leader's process
takes 27% of its core at the peak. **The changes below save about 4% of the CPU time and no byte, so they cannot reach that target.**

Everything ran on six cores of a shared machine with a load average of about 50. Rates of one binary differed by up to a half between runs, so only bytes, shares and simultaneous pairs are comparable.
The full cluster was not timed.

## `bulk` has two limits

### The disk

Six `dd` writers with `O_DIRECT` and `O_DSYNC` wrote 1.5 GB/s in all. At 3,600 bytes per payment that allows 420,000/s, and the measured 367,000/s are 1.32 GB/s. The target of 500,000/s needs 1.8 GB/s, or
3,000 bytes. [An earlier pair](cost-of-the-fixes.md) fits that limit: 522,000/s at 3,430 bytes, and 425,000/s at 4,370, are 1.79 and 1.86 GB/s on another machine.

A temporary counter per file gave these bytes per payment, over 2,400,000 payments on 1,000,000 accounts:

| | One replica | The cluster | What would remove them |
| --- | --- | --- | --- |
| Streams | 82 | 1,230 | Packed records on the disk, which would end reads by offset: 400 |
| Write-ahead log | 60 | 900 | Entries that refer to the streams, with a sync of those in every round: 670 |
| Arrivals, index and subtotals | 41 | 610 | |
| Filler of a new segment | 7 | 100 | It ends after a node's first 80 MB |
| Archives, with parity and mirrors | | 1,020 | About a fifth of that is the accounts' openings |
| Measured in all | | 3,980 | |

For 20 s on 200,000 accounts, `74d0812` wrote 4,480 bytes and `1ea76eaa` 3,900. That ratio of 1.15 is close to the ratio of their rates. Postponing the archive would gain a quarter in a run of
8 s and nothing in a long one, so it was not built.

### The node with two leaders

Four shards on three nodes give one node two leaders. Six cores cannot give each node its own, so a temporary build slept for three times the duration of each turn. Each event loop then has a private
core of a quarter of the speed. Its requests per turn and its background share were divided by four too, and the data was in tmpfs.

Two such regions with 16,000 outstanding payments have the latencies of the real run: a p50 of 41 ms and a p99 of 2.9 s, at 70,000/s. One node with two leaders was busy for 95 to 99% of each second,
and the other five nodes for 76 to 99%. In a closed loop, the outstanding payments gather at the slowest node. Once they wait for 500 ms, its SDK [sends the newest first](overload.md), which gives that tail.
So the real p99 suggests such a node too, but the model's loops were all busier than the real ones, and it does not show which limit comes first.

`bench` now reports `max_event_loop_share`, `mean_event_loop_share` and `mean_sync_ms`. With those, one run on the disk and one with `TMPDIR=/dev/shm` tell the two limits apart.

| Option | Result |
| --- | --- |
| **The follower that leads the fewest shards uploads** | Building segments was a quarter of all loops' time in one profile, and the node with two leaders built those of one shard. The busiest node's CPU time was 1.07, 1.09 and 1.10 times the mean before, and 1.06, 1.04 and 1.02 after. The model's rates were noise: 96,000, 51,000 and 90,000/s, against 78,000, 90,000 and 92,000. |
| Wrong guess: the SDK's limit on its backlog leaves the node idle | Without it, 75,000 and 65,000/s against 70,000 twice, with a p99 of 2.4 and 2.9 s |
| Oldest first for longer than 500 ms | Not built. It would shorten this tail, but delay new payments after every overload. |
| Applying a node's shards in parallel | Not built. `Ledger.Apply` is half of a loop's time, but a node has only two CPUs there, and the disk leaves 15%. |

## Cache misses that did not overlap

The prefetch loops computed an address and loaded it in each iteration. With their bounds checks, branches and calls, only a few iterations fit into the processor's instruction window.
A `prefetch.Batch` first gathers the addresses, and then loads them in a loop that does nothing else.

| Three runs each | Before | After | With `PREFETCHT0` |
| --- | --- | --- | --- |
| `BenchmarkPrefetch/ids`, µs per 32 accounts, alternating | 8.1, 8.4, 10.7 | 4.7, 5.2, 5.9 | |
| `BenchmarkPrefetch/records` | 2.3, 2.1, 2.8 | 1.3, 1.3, 1.2 | |
| `BenchmarkApplyTransfers`, median ns per transfer | 1,205, 1,279, 1,687 | 938, 996, 1,294 | 906, 967, 1,258 |
| `BenchmarkShard`, median ns per remote posting | 318, 320, 344 | 266, 265, 287 | 257, 262, 289 |

In the last two rows, one process on huge pages with 3,000,000 accounts drew a variant at random for each entry, since separate runs differed by a half. Its "before" loads in `AddValue`, so it is somewhat slower
than the former code. Assembly gains another 3% at most, and was dropped.

A row spans two cache lines unless there are five regions, and the second miss was 1.3% of the loops' time with three. Both lines are now loaded, as are those of the payee table and the rights policy. These were not measured by themselves.

## Huge pages for the executable

A one-core node runs through most of its code in every turn. Each pair is two simultaneous clusters of two regions and one shard on four cores, in `peak` at 9,000/s, with `GOMAXPROCS=1`.

| Variant | CPU µs per payment, without and with it |
| --- | --- |
| A private copy on huge pages, mapped over the file | 88.7, 102.4; 86.0, 95.9: the twelve nodes no longer share their code in the cache |
| The same against a private copy on small pages | 97.0, 93.1; 113.6, 108.4; 128.8, 123.2 |
| **`MADV_COLLAPSE` on the file's mappings** | 77.1, 75.5; 85.4, 82.9; 87.6, 85.8 |
| `MADV_COLLAPSE` on the runtime's own metadata | 101.2, 102.8; 95.0, 91.5: no clear gain |

The chosen one stays shared, and profilers keep their symbols. It needs a kernel and a file system with huge pages for files, and was tried only on Linux 7.3 with ext4. The resident size then counts 40 MB of shared page cache.

## A leader

Six such pairs with 1,000,000 accounts compare all changes together:

| | Before | After |
| --- | --- | --- |
| CPU µs per payment | 110.8, 112.1, 123.7, 116.1, 113.4, 102.5 | 107.8, 108.1, 115.2, 110.9, 107.9, 99.0 |
| The busier leader's share of a core, % | 22.6, 23.1, 24.8, 23.5, 23.2, 21.5 | 22.1, 22.4, 23.0, 23.7, 23.0, 20.7 |

That is 4% for all nodes and under 3% for a leader. Three pairs with three regions, whose 24 processes nearly filled the cores, differed by +7, -6 and -3%.

### What stands in the way

A leader's profile at about 5,000 local payments/s, in percent:

| | | |
| --- | --- | --- |
| The sync of each round | 15 | With 4 to 5 for the thread's pipes, and 3 for the inode, which ext4 without a journal writes for its modification time |
| Writes to sockets, with TLS | 9 | |
| The scheduler, the poller and the monitor thread | 11 | Mostly context switches |
| `Ledger.Apply` | 7 to 8 | Of which prefetching is 2 |
| Serving calls and their replies | 14 | |
| The client API | 10 | Behind gateways, envelopes take 6 instead |
| The rights policy | 4 | |

So over a third follows the number of rounds and packets, not of payments. In user space, no function has 1.5% by itself. The next candidates have under 1% each: the second lookup in the deferred writes, the
copy of each entry in etcd raft, and encoding the witness table for each sync. `clock_gettime` takes 640 ns where `getrusage` takes 790, which would save 0.1%.

## On a quiet machine

`74d0812` and `046e4152` alternated on 32 cores, with `bulk` for 8 s. Each ran with its data on the disk, and in memory.

| | Thousands of payments/s | p99, s | CPU µs per payment | Event loops busy: mean, busiest | Mean sync, ms |
| --- | --- | --- | --- | --- | --- |
| `74d0812`, disk | 379, 384, 392 | 1.7, 0.5, 0.9 | 46, 39, 38 | | |
| `046e4152`, disk | 374, 375, 371 | 2.3, 2.6, 2.7 | 39, 41, 38 | 62%, 70% | 8.5 to 9.9 |
| `74d0812`, memory | 414, 598, 521 | 0.9, 0.2, 0.7 | 49, 31, 35 | | |
| `046e4152`, memory | 491, 504, 523 | 0.7, 0.9, 0.6 | 37, 36, 36 | 89%, 99% | 0.1 |

So the disk binds first, and the busiest event loop at about 510,000/s, which is also short of 1.5 times. On this machine `bulk` is **3% slower than the release, with a worse p99**; on an earlier one it was 10% faster.
**Wrong guess: the disk's bandwidth.** The release writes 4,700 bytes per payment, or 1.8 GB/s, where this commit writes 1.3 GB/s. What makes the fewer bytes of the [new log](write-once-log.md) slower to sync is not known.
