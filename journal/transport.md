# Peer transport

## Problem

System calls and goroutine wake-ups, not bytes, dominate the CPU cost of a payment. Partitions drop packets silently for
minutes, and regions must converge within 5 s of a heal, so TCP's own timeouts and back-off are far too slow.

## Which goroutine writes

`BenchmarkRoundTrip` sends 200 bytes to each of four peers over mutual TLS on loopback and waits for the echoes. The
figures are CPU µs per message for both ends, from three alternating one-second runs on a shared 32-core AMD EPYC with a
load average near 8.

| Writer | `GOMAXPROCS=1` | `GOMAXPROCS=4` |
| --- | --- | --- |
| A parked goroutine per connection, woken through a channel | 12.4, 12.5, 12.8 | 46.7, 52.8, 55.3 |
| A new goroutine per flush | 12.7, 13.7, 14.7 | 52.5, 54.3, 55.5 |
| **The caller, with one non-blocking write** | 10.7, 10.8, 11.6 | 44.9, 52.1, 52.7 |

The caller's write saves 13% on one core, by the medians. With four threads the difference is within the noise. The
larger effect was unexpected: the same traffic costs over four times the CPU with four threads as with one, presumably
from waking idle threads. Processes that share a machine should get a small `GOMAXPROCS`.

`crypto/tls` cannot resume a partial write, so TLS writes into a buffer and the transport writes that to the socket. This
also joins a batch's 16 KiB records into one system call. A batch over 128 KiB, or a full socket buffer, falls back to a
goroutine. `Send` only queues and the event loop calls `Flush` once per iteration, so each peer costs one write however
many messages the iteration produced. The cost is that the event loop does the encryption and the system call itself.
That was not measured on a saturated multi-core node.

## Detecting partitions and heals

A connection sends a keepalive every 500 ms when unused, and is reset after 2 s of silence. One goroutine checks all
connections every 250 ms, so no message touches a timer. While it has traffic, a link starts a TCP connect every
200 ms, each with a 2 s timeout. The format version, cluster ID and traffic class are the ALPN identifier, so they add no round trip.

At a 250 ms round trip, a new connection cannot deliver a message in under 625 ms: TCP, TLS, and one way. The goal is 500 ms, so
the connection must exist before the heal. The one in use is no good, because its retransmissions have backed off. Each link between
regions therefore keeps an unused **standby**. A silent link sends a 17-byte UDP probe every 80 ms, and switches to the standby at the
first echo. The roofline of that is 375 to 455 ms.

`BenchmarkHeal` runs the kernel's TCP (BBR, `tcp_rmem` at most 6 MiB) over a TUN device that delays packets by 250 ms per round trip,
drops them in the partition, and has no bandwidth limit. It does not model a machine on which packets are expensive. Times are
ms from the heal, in three runs with partitions of about 7 s, on four cores of a shared machine.

```sh
go test ./internal/node/transport -exec 'unshare --map-root-user --net' -run '^$' -bench Heal -benchtime 3x -mtu 60000
```

| | First message | 20 MB of bulk, MTU 1,500 | MTU 60,000 |
| --- | --- | --- | --- |
| Dialing, one bulk stream | 636 to 783 | 4,705 to 4,743 | 4,852 to 7,959 |
| Standbys, large receive buffers, 8 streams with blocking writes | 384 to 426 | 5,151 to 5,178 | 1,853 to 1,891 |
| **The same with a backlog per stream** | 394 to 440 | 2,459 to 2,501 | 1,637 to 1,938 |
| The same with 16 streams | 385 to 453 | 2,263 to 2,298 | 1,648 to 1,700 |
| 8 streams after 10 minutes, one run each, beside a loaded dev cluster | 412, 446 | 3,247 | 2,070 |

With blocking writes, striping was slower than one stream at MTU 1,500: a new stream's send buffer is smaller than a stripe, so the
writer waited for one stream at a time. Sixteen streams gain 0.2 s for twice the sockets.

### Slow start and buffers

Each change by itself: ms for 20 MB over established, unused TCP connections on the same link, one run each.

| MTU, congestion control | Receive buffer | 1 stream | 4 | 16 |
| --- | --- | --- | --- | --- |
| 1,500, BBR | autotuned | 3,567 | 2,357 | 1,760 |
| | grown at once | 3,550 | 2,264 | 1,769 |
| 1,500, CUBIC | autotuned | 3,417 | 2,452 | 2,200 |
| | grown at once | 3,186 | 2,674 | 1,682 |
| 60,000, BBR | autotuned | 6,165 | 15,251 | 4,912 |
| | grown at once | 2,554 | 1,314 | 909 |
| 60,000, CUBIC | autotuned | 2,913 | 15,520 | 5,174 |
| | grown at once | 2,152 | 1,184 | 915 |

I expected large packets to shorten slow start. With autotuning they were slower, probably because a few of them overflow the initial
128 KiB and are dropped. The congestion control matters little, so the system's default stays. `SO_RCVBUF` and `SO_SNDBUF` were as
fast at MTU 60,000, but took 16 s in one run at 1,500, and `rmem_max` often caps them at 208 KiB.

Striping is below TLS, so it needs one handshake and no reordering buffer. Only bursts are striped: in rotation, steady traffic would
leave each stream idle for long enough to restart slow start.

### A collapse of handshakes

After standbys were added, a dev cluster on three cores once spent 40 s in handshakes that made each other miss their 2 s timeout.
A link now starts a second TLS handshake only after 2 s, each has 6 s, and a node opens at most three standbys at once. CPU seconds
in the first 15 s of a dev cluster on two cores, in two runs:

| Before standbys | With them | With the limits |
| --- | --- | --- |
| 23.5, 23.6 | 25.3, and 27.9 with 233 failed links | 19.5, 21.2 |

### Where the standby does not help

- The link falls back to dialing if UDP is blocked, if either node restarted in the partition, or if the link fails again before
  the next standby is open, which takes a few seconds.
- A bulk standby is used without a probe, so a restarted peer resets it. Losing its first frames [cost a catch-up 2.3 s](catch-up.md#a-relay-that-restarts).
  They are now kept until the peer answers, up to the link's queue limit, and queued again if the connection closes first. Closing the standby whenever
  the live link had to be dialed would save another round trip, but would discard good standbys where UDP is blocked. That was not built.
- TCP keepalives end a standby after 8 hours of partition.

## The size of an envelope

An overloaded node once built an envelope of 70.9 MB, and the transport dropped it for exceeding 64 MiB
([independent check](independent-check.md)). Its contents were not recorded. Tests reproduce two ways to get there:

| Cause | Before | Fix |
| --- | --- | --- |
| Raft repeats a probe of up to 1 MiB for every heartbeat response. This is the likely one, since that run killed leaders. | 70 responses in one turn gave 70 identical appends | An envelope takes an append once |
| Nothing bounds the calls or replies of one turn | 1,100 padded calls gave 72 MB | An envelope is split between fields at 4 MiB |

Splitting alone would have been worse than the drop: it sends all the duplicates, and a live queue holds 16 MiB, so it dropped three of
six parts of 4 MiB where it had accepted the whole envelope. An empty queue now accepts everything until the next flush.

One field can exceed the limit too. A snapshot holds the credit backlogs to all other shards, and a region message holds all the
forwarded calls of a turn. Such a field travels in fragments, named by its hash, so an identical resend continues after what has arrived.
Fragmenting whole envelopes would need less code, but one lost fragment would then lose every message of the turn.

Messages are still dropped for congestion: behind the backlog of an earlier flush, or at a receiver with 128 MiB unprocessed.

## Rejected by reasoning, not measured

| Option | Why not |
| --- | --- |
| One connection per direction | It needs no rule for simultaneous dials, but TCP acknowledgements cannot share a packet with replies. |
| Closing the loser of simultaneous dials at once | It loses frames in flight. Both sides instead converge on one connection and the other times out. |
| One dial attempt at a time | An attempt that starts just before the heal waits for a SYN retransmission, 1 s or more. |
| A read deadline per frame | It updates a timer per message, and treats a large frame on a slow link as silence. |
| Keeping the queue of an unreachable peer | The protocol resends from its cursors, so stale messages would only delay fresh ones. |
| Switching at the first probe from the peer, without an echo | It saves 125 ms, but a one-way partition or an uneven heal would spoil the standby. |
| A completed `connect` as the probe | Behind a TCP proxy it completes during the partition. |
| TCP Fast Open, or data in the server's first flight | The first needs a sysctl. The second goes to an unauthenticated client, and still takes 500 ms. |

## The rules at b49466a

Two nodes have one mutual-TLS connection for live traffic and one for bulk traffic. Between regions, the bulk connection is
eight TCP streams: steady traffic uses the first, and a burst all of them.

Each of the two also has an unused **standby**, which survives a partition. A node that hears nothing for 750 ms sends a UDP
probe every 80 ms, and switches to the standbys at the first echo. At a 250 ms round trip, the first message arrives 0.38 to
0.45 s after the heal. Without a standby, as after a restart, or with UDP blocked, it dials, which takes 0.64 to 0.85 s.
