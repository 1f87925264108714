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
connections every 250 ms, so no message touches a timer. While it has traffic, a link starts a dial attempt every 200 ms,
each with a 2 s timeout. The format version, cluster ID and traffic class are the ALPN identifier, so they add no round trip.

With a proxy that simulated a 250 ms round trip, TCP's handshake included, 30 partitions of 6 to 7 s ended with the first
message delivered 644 to 831 ms after the heal (median 740 ms). The minimum possible is 625 ms: TCP, TLS, and one way for
the message.

## Rejected by reasoning, not measured

| Option | Why not |
| --- | --- |
| One connection per direction | It needs no rule for simultaneous dials, but TCP acknowledgements cannot share a packet with replies. |
| Closing the loser of simultaneous dials at once | It loses frames in flight. Both sides instead converge on one connection and the other times out. |
| One dial attempt at a time | An attempt that starts just before the heal waits for a SYN retransmission, 1 s or more. |
| A read deadline per frame | It updates a timer per message, and treats a large frame on a slow link as silence. |
| Keeping the queue of an unreachable peer | The protocol resends from its cursors, so stale messages would only delay fresh ones. |
