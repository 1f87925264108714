# The packets and the CPU time of a single request

## Problem

A gateway takes about 3,000 single requests a second over TLS, from 50 to 200 mostly idle connections. On a one-core machine its process took 90 µs per unary call,
five times what a saturated grpc-go server needs, and each packet costs the machine another 60 to 130 µs. The least is one packet in, one out, and the client's
acknowledgement unless its next request comes first. The target for the process was 45 µs.

## Method

A node without a replica ran on one pinned core, with TLS, over loopback. 100 connections sent 3,000 requests a second with Poisson arrivals, half transfers and half reads
with `allow_pending_credits`; the Node clients sent 1,500 on 50. The clients had their libraries' default options, and the Go gRPC calls a deadline. Segments are `TCP_INFO`'s on the
node's client sockets, both ways. CPU time is the whole process's, its exchange with the leader included.

**The machine had a load average of 100 to 200 on 32 cores, which inflates CPU times by about half.** The old code with static windows took 93 µs while it was calm, and 121 to 134 later.
Only ratios of neighbouring runs mean anything. The segment counts repeat within a few percent. No figure here is from one-core machines.

## Result

Old and new code ran alternately. A row with one figure had one run.

| Client | Segments per request, before | After | CPU µs before | After |
| --- | --- | --- | --- | --- |
| grpc-go | 4.58, 4.51, 4.43 | 2.39, 2.36, 2.29 | 133, 144, 164 | 87, 91, 93 |
| grpc-go with static windows | 2.60 | 2.41 | 134 | 83 |
| net/http, HTTP/2 | 5.04, 5.03, 5.02 | 2.99, 2.87, 2.97 | 224, 221, 220 | 102, 97, 105 |
| net/http, HTTP/1.1 | 2.65, 2.59, 2.71 | 2.68, 2.99, 2.66 | 185, 191, 194 | 90, 97, 108 |
| `Execute`, one operation per message | 2.52, 2.55, 2.57 | 2.39, 2.40, 2.41 | 121, 96, 119 | 89, 76, 91 |
| Node, grpc-js | 2.56 | 2.38 | 181 | 129 |
| Node, HTTP/2 | 4.11 | 2.35 | 329 | 145 |
| Node, HTTP/1.1 | 2.73 | 2.69 | 283 | 167 |

The node now sends 0.9 to 1.0 data segments per request, and almost no bare acknowledgement. The run with 2.99 had 0.24, probably for responses slower than the delayed acknowledgement of 40 ms. The rest is the client's:
0.4 to 0.7 bare acknowledgements, and net/http's habit of writing an HTTP/2 header and its body separately.

**The target of 45 µs is missed.** Scaled to the calm machine, the new times are about 60 µs for gRPC, and 65 to 70 for JSON. The median latency rose by about 1 ms in these runs,
where the node sent to the leader without batching.

## What each change gains

| Change | Gain | How it was measured |
| --- | --- | --- |
| Polling in turns of 1 ms, under grpc-go and net/http | 93 to 85 µs; half of the context switches | One pair. With 3 ms it took 96, which was noise. |
| An own server (`httpio`), without turns | 136, 153, 147 to 102, 108, 99 µs | grpc-go client, three rounds with the next two rows |
| That, with turns of 1 ms | 87, 80, 82 µs; p50 0.9 ms higher | |
| That, with turns of 3 ms | 75, 70, 76 µs; p50 2.2 ms higher | |
| Turns of 2 ms, and one just before each timer of the event loop | 94, 90, 71, 86 to 80, 69, 73 µs; p50 unchanged | A gateway with four shards. Turns of 3 ms gained nothing more. |
| A bandwidth ping is answered after 10 s or 32 KiB | 4.6 to 2.6 segments | grpc-go with default options then equals static windows |
| Header, body and trailer in one write | 2.0 to 0.95 data segments out | JSON over HTTP/2 |
| Input stays in the socket until the response is written | 0.18 to 0.00 bare acknowledgements for gRPC; 0.56 to 0.02 for net/http's HTTP/2 | It costs a system call, 1.4% of the profile |

**Wrong guess: wake-ups dominate.** Removing half of them gained a tenth. The profile was flat, and every function was several times slower than in a saturated server, which points to cold caches.
So the gain had to come from touching less memory per request, which the libraries' servers do not allow: grpc-go gives a call a stream, several contexts, a timer, a worker and a writer goroutine.

The parsers are still those of net/http and x/net/http2, and the methods are the generated ones. A common call runs on its connection's goroutine up to its submission, and
a responder renders and writes all results of a turn. The JSON routes come from the annotations in `ledger.proto`, in place of grpc-gateway's multiplexer.

### Bandwidth pings

grpc-go and grpc-java send a ping after a response unless one is unanswered, and no timeout waits for it. The node recognizes their two payloads, so a keepalive is answered at once.
The estimate matters only when responses fill the client's window, so 32 KiB of output release the answer. Java's payload is from its source; that client was not run.

### Bare acknowledgements

**Wrong guess: quick-ack mode after an idle period.** HTTP/1.1 had none of those segments. They followed two small segments without a response between them, after which Linux
acknowledges at the read that empties the socket. So on one core the node reads with `MSG_PEEK`, and discards the bytes after its write.

The first version always left one byte in the socket. That byte pinned a large kernel buffer, the window stayed closed, and a bulk transfer hung in `nettest`. Now only short reads are retained, up to four and 2 KiB.

### What failed

A reset with `NO_ERROR` after an early response, which RFC 9113 allows, made curl 7.88 fail and Java 17 hang on a 401 or 413 with a large body. The JSON listener now discards the body for 2 s first.

## What stands in the way

A profile of the new code with grpc-go and turns of 1 ms:

| Part | Share |
| --- | --- |
| The write to the client. On loopback it includes the delivery, and waking the client. | 15% |
| The event loop with its writes to peers, and reading from them | 30% |
| The scheduler and its polls, the turns included | 14% |
| The read from the client | 6% |
| TLS | 7% |
| HTTP/2, authentication, conversion and rendering | 21% |

The last row is all that a faster parser or encoder could shorten. Not built: reading on the poller's goroutine, and an `Execute` stream without its two goroutines. By the profile, each would gain under 5%.

A later profile with grpc-go, at 69 to 78 µs per request on a less loaded machine, had 41% in system calls and 12% in the scheduler. Reading, parsing and submitting a request took 25% with its system call, and rendering its response 7%.
So no local change reaches 45 µs. Measuring [the backlog](input-backlog.md) showed no cost: 75, 69 and 78 µs against 71, 78 and 68 for gRPC, and 73, 78 and 82 against 90, 107 and 86 for JSON over HTTP/2.
