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

`internal/rawio` is the safe form of the fourth row: the same `pwrite`, on a thread that the scheduler ignores. Five alternating pairs:

| | Off | On |
| --- | --- | --- |
| Leader, switches per round | 12.7, 12.3, 9.8, 9.1, 9.5 | 7.4, 8.0, 6.6, 6.5, 8.8 |
| Follower | 11.8, 12.7, 12.0, 11.8, 12.2 | 7.0, 7.4, 8.0, 7.9, 7.7 |
| CPU µs per payment, last three pairs | 113, 115, 117 | 103, 109, 119 |

It is **off** unless `ESCROWDB_RAW_IO=1`. By the runtime's source, an idle monitor thread polls every 10 ms and needs two polls to take the processor from a
blocked thread. A slow history write or checkpoint could then stop the node for 20 ms. Whether the gain outweighs that needs a run on one-core machines.

## Not tried

Bare TCP acknowledgements were 8 to 14% of the leader's segments to and from its peers in these runs. A leader could also skip its own sync while
both followers answer promptly. Allocations per round and garbage collection were not examined.
