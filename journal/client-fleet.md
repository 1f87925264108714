# A client fleet for `bench`, and the stages of a request

## The problem

The headline figure came from one batching SDK client per region. A bank has about 200 application instances per region that send single requests. On 60 one-core machines at 60,000 payments/s,
release `74d0812` had an `on_time_share` of 0.92 with one SDK client per region and 0.04 with 200, and JSON collapsed at 10,000 payments/s. `bench` could not show why:

- `--clients` applied only to the SDK, up to 256. gRPC had one connection per node, which lets many requests share a packet, and chose nodes in turn. JSON had only HTTP/1.1.
- The nodes exported means of a few stages, but nothing followed one request, so nothing showed which stage made the late ones late.
- One lagging generator made the whole report invalid, without naming it.

All figures below are from 4 cores of a shared 32-core machine whose load average was 10 to 145: two for the nodes and two for the generator. Each is one run. CPU times are rough, and latencies say little.

## What a plain client does

| Question | Choice | Rejected |
| --- | --- | --- |
| Which nodes? | Three of the gateways, or of all nodes | All: 200 clients and 12 gateways have 2,400 connections instead of 600, and 2,000 clients have 24,000. |
| Which three? | Consecutive positions in a permutation that changes every *n* clients, for *n* nodes. The nodes' client counts differ by at most 1, for any number of clients and generators. | Without the permutation, 12 nodes form four closed groups, and a slow node's load reaches only two others. Random subsets are uneven. |
| Which one? | The fewest of the client's own requests in flight | A count shared by all clients, as in the prototype of gateways. No real fleet has that. |
| A dead node? | Avoided for 1 s after a write without an outcome | Nothing: a node that refuses connections always has the fewest requests in flight. |
| Several generators? | They divide the clients. Customers are divided by a hash that is independent of the shard. | By shard, as before: each generator's clients would then call only some leaders. That remains for one SDK client that is split among generators. |

Clients connect after the accounts have replicated, in a step of its own, because opening 40 million accounts takes about as long as a node keeps an idle connection. The probe is a read, since a node closes
an HTTP connection without a request after 10 s. Idle HTTP/1.1 connections used to close after 2 s, to free descriptors after an outage. With a pool per client that would repeat handshakes all through the load, so it is now 60 s.

## The generator's cost

The busiest region has 36,000 requests/s, and should need one 8-core machine, where a packet also costs 60 µs or more. The table has the generator's CPU time per request, with TLS, `retail` and a read after each payment.

| Client | Requests/s | Clients | gRPC | JSON, HTTP/2 | JSON, HTTP/1.1 |
| --- | --- | --- | --- | --- | --- |
| grpc-go, net/http, fasthttp with a goroutine per request | 6,000 | 200 | 135 µs | 138 µs | 122 µs |
| The framer of x/net; fasthttp with reused goroutines | 6,000 | 200 | 79 µs | 107 µs | 95 µs |
| The same | 9,000 | 200 | 68 µs | 81 µs | 72 µs |
| The same; two connections per HTTP/1.1 pool | 6,000 | 2,000 | 86 µs | 110 µs | 98 µs |

The first row's runs took 6 s and the others 10 s, which favors the others somewhat. At 135 µs, 36,000 requests/s take 4.9 cores before their packets. Only a sixth of grpc-go's profile was system calls;
the rest was spread over stream setup, allocation and three goroutine switches per request. net/http also flushes the headers before the body, so a payment is two packets. The library clients are
in the commit "Run bench's load from a fleet of independent clients". `http2.go` replaces both: one writer and one reader goroutine per connection, and a callback per request. System calls are now about a third of its profile.

At 9,000 requests/s on two cores, which is the target's rate per core, the lag's p99 was 3 to 7 ms. Against an in-memory gRPC server without TLS, two cores sent 18,000 requests/s with 0.77 cores and a lag of 7 ms.
At 36,000 they used 1.03 cores and lagged by 56 ms, while that server was overloaded and the machine's load average was 120. The serial part, the dispatcher, was a tenth of that profile.
**The full rate on 8 cores has not been measured.**

2,000 SDK clients in one process failed on two cores: 308 µs per request and a lag of 500 ms, with the nodes overloaded too. Each has a 10 ms timer and a stream to every node, so they need several generators.

## The stages

| Option | Why not |
| --- | --- |
| Histograms per stage on each node | They cannot be joined by request, so they do not show what the late payments have in common. |
| Tracing spans with wall-clock times | The clocks' error is as large as a stage, and a collector is one more thing to run. |
| The client asks for timing | The log of slow requests needs a sample anyway, and applications would get nothing unasked. |
| **The router samples, and the reply carries the times** | Chosen |

The router of the first node marks one write and one read in 16. It counts them apart, since `retail` alternates them, and draws no random number, so simulator seeds keep their schedules.
The call carries a `CallTimes`. The outbox stamps its departure and that of its reply, and the leader its arrival, proposal, application and answer. Only times of one clock are subtracted:
`forward` is the round trip at the first node less the time at the leader. The server computes `reply` as the remainder, so the stages add up by construction.
Any other request costs a counter, a few nil checks and, in the SDK, one subtraction, but no allocation, clock reading or byte on the wire. Below cluster version 6 nothing is marked; a region with one node of `74d0812` ran without a violation or a sample.

The core's clock stands still within a flush, so the CPU time of applying an entry counts as `forward`, or as `reply` if the first node is the leader. A read's wait at the leader is one stage, `barrier`;
it is not divided into the wait for its round, the quorum and the other shards' credits.

A late payment's cause is the stage that exceeds its own median by the most. The longest stage would nearly always be the same timer, which the punctual payments wait for too.

The first run, with 200 gRPC clients at 2,500 payments/s and five nodes on two cores, blamed `network` for 58% of the late payments and `forward` for 42%, on loopback. That is right, and easy to misread:
a node that waits for the CPU has not yet read its socket, and no stamp of its own can see that. The table of machines beside it tells the two apart.

## The clients of `bench`

A gRPC or JSON client sends each request when it arrives, with its headers and body in one write. It follows its [routes](../docs/api.md#gateway-routes), and never hedges.

With `--ignore-routes`, in a region without gateways, and while a route's gateway fails, it acts like a load balancer. It has `--nodes-per-client` (3) of the region's gateways or, if the endpoints file lists none,
of all its nodes, and the clients cover those evenly. It chooses the one with the fewest of its own requests in flight. After a write without an outcome, it avoids that node for 1 s.
It uses a node that fails its [health check](../docs/deployment.md#slow-gateways) only if it has no other. A gRPC client has a `Watch` stream on each connection, and a generator's JSON clients share one request
for `/readyz` per node and second. `--ignore-health` turns both off.

Clients connect just before the load. An HTTP/1.1 pool then has a connection for each payment that it expects in 200 ms. With `--cold-start`, a client connects at its first request.
