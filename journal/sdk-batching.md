# SDK: batching and failover

## Problem

A unary gRPC call costs more CPU than the payment that it carries, yet callers want one blocking call per payment. A
paused or powered-off node closes no connection, so its calls would wait for their 2 s timeout. The load generator needs
600,000 operations/s from one process; the target was about 1 µs each.

## Measurements

One client process against three server processes on loopback that confirm every transfer at once, `GOMAXPROCS=4` each,
on a shared 32-core AMD EPYC at load 8. Closed loop, 1.5 s per run, three alternating runs, all shown as a range. CPU is
the whole client process, including ID minting, garbage collection and the harness. The harness is not committed.

| Design | Operations/s | CPU µs per operation | Operations per message | p50 |
| --- | --- | --- | --- | --- |
| Unary calls, 256 callers | 55,000 to 70,000 | 53 to 61 | 1 | 3.5 to 4.3 ms |
| One stream per node, send when woken, 256 callers | 186,000 to 225,000 | 16 to 19 | 1.5 | 0.9 to 1.0 ms |
| The same, yield before sending (**chosen**) | 204,000 to 294,000 | 12 to 16 | 5 | 0.7 to 0.9 ms |
| The same, `BatchDelay` 1 ms | 105,000 to 118,000 | 14 to 17 | 81 | 2.0 to 2.3 ms |
| `Submit`, 16 callers of 1,024 | 1,370,000 to 1,540,000 | 2.3 to 2.7 | about 600 | 10 to 12 ms |
| The same, `GOMAXPROCS=1` | 381,000 to 459,000 | 2.1 to 2.5 | about 5,000 | 35 to 41 ms |

- **Wrong guess: "send whatever is queued" batches by itself.** It gave 1.5 operations per message. `SendMsg` only queues
  for gRPC's writer, and the Go scheduler runs the woken sender before the other runnable callers. One `runtime.Gosched`
  tripled the batch size. With one caller its cost is within the noise (p50 226 to 357 µs, against 186 to 321 µs).
- **Wrong guess: a delay saves client CPU.** It saved none at 256 callers, and cost more at 16 (60 to 75 µs against 39 to
  41 µs, at a fifth of the rate). It only saves messages. A minimum interval replaced it; see below.
- **The rate target is met with four cores; the 1 µs target is missed.** In a one-core profile, the harness's callback took 25%,
  garbage collection 17%, decoding results 13%, `Submit` 15%, sending 8% and the deadline scan 5%. Decoding allocates
  five objects per result; a decoder that fills one slab per message is the next step, and was not tried.

## A minimum interval between messages

`BatchDelay` delayed every message. `BatchInterval` delays one only if the last left less than the interval ago, and the
stream's `Batch-Interval` header makes the node do the same with results. The node sends at once when nothing else is in
flight, since waiting could then not save a message.

`bench --workload peak --rate 30000 --duration 3s --batch-interval I`, one dev cluster of 15 nodes, three alternating rounds.
The machine's load average rose to 64 during the third round.

| Interval | Generator CPU, µs per payment | Server CPU, µs per payment | Local p50, ms |
| --- | --- | --- | --- |
| 0 | 52, 52, 31 | 419, 450, 265 | 9.8, 9.9, 28 |
| **1 ms** | 44, 42, 29 | 417, 424, 265 | 11.9, 11.3, 29 |
| 2 ms | 40, 36, 31 | 402, 390, 300 | 14.0, 11.3, 21 |
| 4 ms | 33, 37, 25 | 373, 480, 261 | 15.1, 10.6, 28 |

1 ms saves the client 15 to 20% for about 1.7 ms, and bounds a stream at 1,000 messages/s each way; it is the default.
I expected a clear saving on the servers. It is within the noise here: messages are cheap on loopback, and the generator
already groups arrivals per 250 µs. Networks where a message costs 65 µs were not measured with this option.

## Other costs

- **Leader table.** Each client polled every node of its region every 2 s, and every 200 ms after a failure. Every node already
  knows all leaders, so its status lists them and the client asks one node.
- **Deadline scan.** It visited every pending operation every 20 ms: 10% of the generator's CPU in `bulk`. A node now keeps the
  earliest deadline and the contexts' `Done` channel, and scans only when one of them fires or there are several channels.
- **Decoding on the node.** Transfers are decoded into reused messages, with strings that point into one copy of the batch.
  `BenchmarkExecute/batch=128`, client and server together: 12 to 6 allocations and 808 to 614 bytes per transfer. Its time did
  not change measurably (1.46, 1.74, 1.94 µs before; 1.50, 2.05, 1.83 µs after, on a loaded machine).

## Choices

- **Encode in `Submit`.** Encoding on the sender would read the caller's message while a timeout has already returned it to
  the caller, and a retry would have to change its tag. The bytes are made once; each attempt appends its tag.
- **One ticker** handles deadlines, back-off and silence, so no operation has a timer. The price is 20 ms of resolution.
- **Probes, not keepalive.** grpc-go's client keepalive interval is at least 10 s. A short attempt timeout cannot tell a dead
  node from a debit that waits for another region. With 16 callers, the slowest call took 208 to 210 ms when one server got
  SIGSTOP, and 9 to 11 ms when it got SIGKILL; no call failed.
- **At most 32,768 unanswered operations per stream.** The server stops reading at that number. The first version had no
  such limit, so, by reading the server's code, a busy node would have missed its probe and had all its work repeated on the others.
- **Leader routing is on.** It saves a hop inside the region; that gain is not measured here.

## The retries at b49466a

| Event | Reaction |
| --- | --- |
| Unavailable, timeout, broken stream | Retry on another node within 10 ms, then after 20 to 250 ms with jitter. Operations that fail together are spread over up to 120 ms. |
| Overloaded | Retry after 20 ms to 1 s, doubling, with jitter, and no sooner than the node asks. The node is sent only about as many operations at once as it accepts, and that window doubles with every second without a rejection. The rest wait in the client. Calls older than a quarter of `AttemptTimeout` yield to newer ones, so in a long overload they reach their deadline. |
| A node with pending calls is silent | Probe after 50 ms. After 200 ms, move its calls and avoid it until it answers. Reconnect after 3 s more. |
| Deadline, cancellation, `Close` | Return within about 20 ms, with an unknown outcome for a write |
