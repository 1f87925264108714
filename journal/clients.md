# Failover, the record, and the TypeScript client

## Problem

Only the Go SDK had the rules that a payment client needs, and it lacked two: it never left its region, and it did not write the record without which a restore loses confirmed payments.
[docs/clients.md](../docs/clients.md) has the resulting rules. All times here are from three cores of a machine with a load average of 35 to 110, so only the counts are reliable.

## Failover

| Question | Options | Choice |
| --- | --- | --- |
| On by default? | Yes; only with a list of regions | A list. Another region's reads lack other clients' recent writes, and an existing program relies on those. |
| When is a region lost? | After failed calls; when no node answers; by its status | By its status. A partition fails some calls in a region that works. A restored region's nodes answer for as long as its replay takes, and so do the gateways of a destroyed one. |
| What happens to a sent write? | A new ID in the new region; it stays in the old one; the same ID in the current one | The same ID. A paused region executes the requests in its sockets when it resumes. |
| When is an ID minted? | At the call; once the region is known to work | The latter. Otherwise each write during the detection, and the first ones of a process that starts during an outage, would stay unknown until the region is back. |
| The Go SDK's structure | Nodes of all regions in one client; a client per region | One per region, which share the token and the recorder. Routing, discovery and the hot path stay as they were, apart from two nil checks. |

After a pause of the whole region, the Go and TypeScript clients had all changed region within 1.4 and 1.9 s.

**Wrong guess: an idle client notices a destroyed region.** Its gateways keep their streams, and send nothing unasked. Polls from every idle client would cost more than they save, so its first payment then has an unknown outcome.

## The record

The option takes a stream, not a path, since the record belongs outside the region, and whether to sync it is the application's trade-off. A call writes two lines however many attempts it has. An answer that cannot be recorded
becomes an unknown outcome, since an application must not act on a confirmation that a replay would lack. In Go, one goroutine writes all lines that have arrived, so a writer that syncs does not block the streams' receivers.

## TypeScript

It uses `Execute` over grpc-js, and protobuf-es for `bigint`. Unary calls and JSON were not built, since they have no probe, and concurrent calls would share no packet.
protobuf-es drops an unknown field and converts a `number`, so `keep_open: true` would release a hold. The client rejects both.

On one core, 2,000 concurrent callers made 44,000 deposits a second at 21 µs each, and 21,000 at 48 µs with the record. The feed took 5 µs per change. The heap stayed at 11 MB over 176,000 calls.

**Wrong guess: the client's Sets cause its long garbage collections.** V8 chains a Set's outgrown tables, and one client's minor collections took 6 to 9 ms. The cause was a Set in the load generator: without it they took 1 to 2 ms.
Linked lists in the client gained nothing more, and are in the commit "Try linked lists for the TypeScript client's pending calls". With 25 instances in a process they take 2 to 4 ms, and with 200 they take 8 to 17, with one pause of 149 ms in 28 s.

## Routes

Both thin clients first sent everything to one primary gateway, and compared its load and round trip with a standby's. [Routes](gateway-routes.md) then gained 0.07 on time for plain clients on separate machines, so they replaced that comparison.
They cost packets, since a client's requests spread over more connections.

## Segments

`TCP_INFO` of the clients' sockets, both ways, over 10 s on loopback without TLS. Each row is one run at 1,200 requests a second, with four shards.

| Requests/s per client | Gateways | TypeScript | Java | Go SDK |
| --- | --- | --- | --- | --- |
| 120, as at the peak | One primary | 2.25 | | |
| | Routes | 2.54 | 2.54 | |
| 6 | One primary | 3.26 | | 3.04 |
| 10 | Routes | 3.22 | 3.20 | 3.26 |

About one segment each way has data. The rest is the kernel's delayed acknowledgement, if no request follows on that connection within 40 ms.

## 200 instances beside `bench`

`TestLoad` ran 600 payments a second, each with a read. One region with four gateways had two cores, and the generators one. Cells are the on-time shares of alternating runs of 12 or 15 s.

| Client | Processes | The client | `bench` |
| --- | --- | --- | --- |
| Go, with nodes that had no routes yet | 1 | 0.996, 0.997, 0.988 | 1.000, 0.995, 0.998 |
| Java, one primary | 1 | 0.699, 1.000, 0.999 | The same runs |
| TypeScript, one primary | 8 | 0.963, 1.000, 1.000 | 1.000, 0.999, 0.997 |
| TypeScript, routes | 8 | 0.812, 0.931, 0.855, 0.888 | 0.997, 0.999, 1.000, 0.990 |
| TypeScript, routes | 3 | 0.772, 0.959, 0.899 | 0.988, 0.984, 0.998 |

**The target of 0.01 is not shown.** With routes, the eight processes used 92% of their core, and lagged by 40 to 85 ms at p99. Each had only 150 requests a second, at which a request cost 770 µs, against 390 µs in one process.
That one process, with 800 connections and 150 calls for routes a second, had 0.983 in a run without `bench`. A core per process and a longer warm-up have to decide it.

## The conformance suite

All languages share one cluster and its faults, so a language adds no waiting time. The suite failed for each of five planted bugs: a new prefix after a failover, a closed region that counts as available (in two clients), no detection of silence, and no answers in the record.

Its first version had 24 instances and 100 payments a second per language. That saturated three cores while the JIT compilers ran: Node.js was runnable 95% of the time and got 28%, and a call took 4 s. At 40 payments a second and 5 instances, the slowest took 0.7 s, against the unchanged limit of 2.5 s.
