# The Java client

The client has since changed from one primary gateway to [routes](clients.md#routes), which the measurements below precede.

## Problem

Java services needed the rules that only the Go SDK had, which [docs/clients.md](../docs/clients.md) now states. The build may use only the JDK and Debian 12's libraries.
On a one-core gateway a packet costs 110 µs and is the limit, so a request should take about two TCP segments.

## Transport

Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| The JDK's `HttpClient`, with JSON | It needs no library, but has no `Execute` stream. So it has no probe and no `load_percent`, and concurrent calls share no packet. |
| Unary calls with grpc-java | The same losses. `bench`'s unary clients take 2.24 segments where the stream takes 2.05. |
| **`Execute` with grpc-java 1.41 and Netty 4.1** | Both are in Debian. A fixed flow-control window turns off the bandwidth pings. |

**Wrong guess: Debian's gRPC does TLS.** Every plaintext test passed, and the first one with TLS failed: Debian builds Netty without ALPN. `Http2SslContext` therefore gives gRPC the JDK's own engine,
through Netty's public `SslContext`. It has not been run with upstream's jars.

## Structure

- **No stub is generated.** The client finds an RPC by its request's descriptor, and `id`, `hold_id`, `page_token` and `durability` by their names. `ListAccounts` and `CloseAccount` were added to the API later, and each needed one method of three lines.
- **The Java options are appended to a copy of `ledger.proto`.** In the file itself, they would rename the classes of programs that generate their own.
- **One Netty event loop runs a client's sockets, timers and decisions**, so the retry logic has no locks. Futures complete on another executor, since a callback that blocked the loop would stop every client on it.
- **Silence is counted in ticks of 25 ms**, so a garbage collection makes no node look silent. 200 idle clients in one JVM use 0.04 cores.
- **An ID is minted just before the first attempt.** A call that waits for a failover then gets the new region's prefix. A cancellation mints it under the same lock, so its exception always names the ID that was or would have been sent.
- **No [gateway sets](gateway-sets.md).** One primary let more calls share a message, and separate machines could not tell one set from two. The [routes](client-routes.md) have since replaced the primary.
- **A read's token goes with its batch**, and elements of format 1 are merged. The client then gives no stale read and has no growing token if it is started before `cluster upgrade`. That case has only unit tests.

A unit test found that a gateway which had once reported `not_serving` was never used again, since a node sends nothing unasked. Such a link now gets a probe each second.

## Measurements

All ran on three cores of a machine with a load average of 35 to 70, which other processes also used. The segment counts are reliable, and the times are not. Each payment is a transfer between two uniformly drawn
accounts, followed 100 ms later by a read.

### Segments

One region had three nodes and four gateways on two cores, with TLS. The generator had the third. Segments are `TCP_INFO`'s on the nodes' client sockets, both ways, over 8 s. Each row is one run.

| Requests/s per client | Client | Segments per request | Gateways' CPU, µs | Client's CPU, µs | On time |
| --- | --- | --- | --- | --- | --- |
| 120, as at the peak, with 20 clients | Java | **2.05** | 155 | 183 | 0.998 |
| | `bench`, unary gRPC | 2.24 | 183 | 139 | 0.994 |
| | `bench`, SDK, with 98 sockets instead of 40, so partly to the leaders | 2.24 | 63 | 127 | 1.000 |
| 10, with 200 clients | Java | 3.01 | 180 | 203 | 1.000 |
| | `bench`, unary gRPC | 3.02 | 202 | 164 | 0.999 |
| | `bench`, SDK | 2.91 | 198 | 174 | 0.989 |

The third segment at the low rate is the kernel's delayed acknowledgement, which no request follows within 40 ms. The reviews' probes add about 0.05 data segments each way there.

### 200 instances beside `bench`

The conformance suite's `TestLoad` ran 200 clients in one JVM at 1,000 payments/s for 15 s. The dev cluster's 14 processes shared the three cores with it. Runs alternate.

| Warm-up | `bench`, on time | Java |
| --- | --- | --- |
| 15 s | 0.980, 0.991, 1.000 | 0.463, 0.996, 0.992 |
| 15 s, again | 0.999, 0.968, 0.981 | 0.798, 0.747, 0.927 |
| 60 s | 0.978, 0.955, 0.964 | 0.952, 0.989, 0.911 |

**The target of 0.01 is not shown.** With the longer warm-up the means are 0.966 and 0.951, and `bench` itself varies by more than 0.01. The JIT compilers took 17 s of CPU time in a process's first 28 s, from the cores that the cluster needed,
and 0.02 cores after a minute. With a core of its own, in the first table, the client was within 0.002 of `bench`, or better. A quiet machine has to decide it, with a warm-up of 60 s.

### Large inputs

On one core with TLS, 60,000 concurrent transfers took 6.6 s in a cold JVM and 0.8 s in the fifth round, at 13 µs of CPU time each. With the record they took 1.8 to 2.0 s, at 30 to 34 µs. Following the feed took 4.6 µs per change.
