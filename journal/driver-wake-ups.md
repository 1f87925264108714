# The fixed cost of a Raft round

## Problem

Under `peak` at 60,000/s on 60 one-core machines, a leader's machine made 14,000 to 18,000 context switches a second.
One 5 s `perf record -a` per machine, and `/proc` in another run, split that up:

| | Leader | Follower |
| --- | --- | --- |
| Share of samples: the node's own code | 26% | 12% |
| The node in the kernel | 13% | 9% |
| The network tunnel's process | 21% | 10% |
| Kernel workers, for the disk and the tunnel | 10% | 8% |
| Context switches per second: machine; the node's threads | 17,800; 5,200 | 11,800; 3,700 |

**Wrong guess: the context switches are the node's.** Under a third are, and the runtime's monitor thread had 1.5% of the follower's
samples. Most of the rest follow from packets and syncs.

## Heartbeats and empty appends

An append does everything that a heartbeat does, so a follower now gets a heartbeat only after 40 ms without an append. The longest
silence is unchanged. Raft messages of a group of three in 3 s, from `TestBusyLeaderSendsOnlyEntries`:

| A round every | Before | After |
| --- | --- | --- |
| 5 ms, like a busy shard | 3,002 | 2,398 |
| 30 ms, like the coordinator | 1,000 | 400 |

Dropping the heartbeat would allow 80 ms of silence, so it is held until the next append replaces it. The cost: a follower learns of
the last commit of a burst, and a lost last append is repeated, after about 40 ms instead of 0 to 40.

## Acknowledge, then apply

An append carries the commit index of the previous entry, and a follower applied that entry before it started the sync. It now applies
in the turn after its acknowledgement, or after 10 ms on a slow disk. Applying was 3.5% of the follower's samples, so by estimate a commit gains
0.2 ms on average, and more after a cut. The latency was not measured by itself.

## System calls and ticks

One shard, three nodes pinned to one core each, `retail` at 4,500/s with `--batch-interval 3ms`, 250 µs of timer slack. The machine had a
load average of 39 to 68, so only counts are usable. Voluntary context switches per round, one run of each prototype:

| Prototype | Leader | Follower |
| --- | --- | --- |
| None | 13.1 | 12.6 |
| Ticks share the turns of other inputs | 12.1 | 11.2 |
| Raw system calls on sockets | 13.7 | 12.5 |
| Those, and a raw synced write, which a stalled disk would turn into a stalled process | 4.9 | 6.1 |
| All three | 5.6 | 5.3 |

Shared ticks gain little and can delay a heartbeat by 5 ms, so they were dropped. Raw sockets gain nothing alone, since one ordinary
system call per round keeps the monitor thread awake. Linux AIO and io_uring were not built: `io_submit` can block on the file
system's journal, and an io_uring write can outlive a killed process.

`internal/base/rawio` is the safe form of the fourth row: the same `pwrite`, on a thread that the scheduler ignores. Five alternating pairs:

| | Off | On |
| --- | --- | --- |
| Leader, switches per round | 12.7, 12.3, 9.8, 9.1, 9.5 | 7.4, 8.0, 6.6, 6.5, 8.8 |
| Follower | 11.8, 12.7, 12.0, 11.8, 12.2 | 7.0, 7.4, 8.0, 7.9, 7.7 |
| CPU µs per payment, last three pairs | 113, 115, 117 | 103, 109, 119 |

It was off at first. By the runtime's source, an idle monitor thread polls every 10 ms and needs two polls to take the processor from a
blocked thread, so a slow history write or checkpoint could stop the node for 20 ms. On 60 one-core machines it then raised `on_time_share`
from 0.970 to 0.98, and lowered the local p99 from 37 to about 24 ms.

## Raw system calls as the default

Every file operation of `OSFS`, the polls of the configuration file and the data directory, and the log output now run on a pool of such threads.
A read first tries the page cache with `RWF_NOWAIT`. Handing off the processor with `entersyscallblock` was not built: by the runtime's source,
each return would wake the monitor thread and move the scheduler to another thread.

Still able to keep the processor: a page fault on a mapped index run, `mmap` and `munmap`, a read on a file system without `RWF_NOWAIT`,
and the rare writes of the configuration file, a quarantine or a profile.

The rest of this entry was measured on a shared machine with a load average of 50 to 120, so counts are more reliable than times. Two regions of six
pinned nodes, two shards, `peak` at 14,000/s. One leader, at 145 to 155 rounds a second:

| Per second | Voluntary context switches |
| --- | --- |
| `ESCROWDB_RAW_IO=0` | 2,830; 4,330 |
| Default | 1,540; 1,550; 1,380; 1,430 |

A round now has about 10 switches (4.5 of the scheduler's thread, 4.4 of the raw threads, mostly inside the synced write, and 1.1 of the monitor thread),
27 system calls, and 3.5 packets each way. Three of those packets are the floor: two followers and a client. Bare acknowledgements are 4 to 13%
of the packets, and each peer gets one write per turn. 3 reads per round return `EAGAIN`; they wake nothing, and the runtime's edge-triggered poller needs them.

### Timers: rejected

A runtime timer becomes an `epoll` timeout in whole milliseconds, so it often wakes the process twice. The guess was that a `timerfd` would save wake-ups.

| Variant | Switches per second | System calls per second | Timer's mean lateness |
| --- | --- | --- | --- |
| Runtime timer | 1,550 | 4,200 | 0.57 ms |
| `timerfd` | 1,770 | 5,600 | 0.24 ms |
| `timerfd`; a tick waits 2.5 ms for another turn; the timeout scan shares a tick | 1,640 | 5,100 | 0.14 ms |
| Runtime timer, under a higher load of the machine | 1,380; 1,430 | 3,900; 3,600 | 0.9 to 1.0 ms |
| The same; a tick runs up to 2.5 ms early in another turn; the scan shares a tick | 1,370; 1,310 | 3,800; 3,900 | 0.9 to 1.0 ms |

The first three rows are one run each. Runs in which the measured node lost its leadership are left out. Shared ticks gain at most 5% of the switches, and distort the
tick interval by which replicas compare their speed. The commit "Experiment: a timerfd for the loop, and ticks that share a turn" has the code.

## Status requests and headers

A status is completed on its own goroutine, so `/proc` is not read on the event loop and needs no cache. `canLead` is computed once per turn, and
the disk position once per sync. Neither was measured by itself. The status has the stage times `turn`, `timer_lateness`, `queue`, `sync` and `commit`.

## Garbage collection

A leader with 10 million accounts in two regions (680 MB live, plus the ballast) and `peak` at 9,000/s allocates 16 to 19 MB/s, and collects every 7 s.
Execution traces of 22 s, with three collections each:

| Per collection | Before | Polling during the sweep (two traces) |
| --- | --- | --- |
| Mark: CPU; longest slice | 7 to 12 ms; 4.0 ms | 9 to 14 ms; 4.4 ms |
| Assists | about 0.1 ms | 0.1 to 0.7 ms |
| Sweep: CPU | 7 to 13 ms | 9 to 17 ms |
| Longest time without input (p99 of the whole trace: 5.4 to 6.2 ms) | 8.8, 10.2, 12.3 ms | 6.3, 6.1, 5.6; 6.2, 6.8, 5.3 ms |

**Wrong guess: marking and assists are the delay.** It was the sweeper. It yields every ten spans, but stays runnable, and the scheduler polls the
network only when nothing is. So no socket and no finished sync was seen until the sweep ended or the monitor thread polled, and the sweep grows with the heap.
Now a finalizer starts a goroutine that polls a second `epoll` set every 250 µs while anything is runnable. HTTP connections are not in that set.

The traces showed no scavenging, and a steady leader had one page fault in 2 s, so neither that nor huge pages were pursued. The pacing stays: more headroom would
make collections rarer and sweeps longer, and 10% of 2.5 GB plus the ballast's 77 MiB is what a 4 GiB machine can spare beside its page cache.

The traces also had a few gaps of 17 to 21 ms far from any collection, two of them inside a turn. They may be the shared machine's; the cause was not isolated.

The `Call` and `Reply` of a leader's own clients were 18% of its allocated objects and 7% of the bytes, and are now reused. The rest is flat: requests 15% of the bytes,
responses 10%, encoded envelopes 8%. So collections are about as frequent as before.

## Not tried

A leader could skip its own sync while both followers answer promptly. A keepalive could carry the acknowledgement of the peer's keepalive.
