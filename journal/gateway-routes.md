# One gateway per client and shard

## Problem

The fleet had 0.85 to 0.91 on time. Any request could arrive at any gateway, so each leader exchanged a batch with all 17 per interval, [exhausted its host's CPU quota](stalls.md), and needed an interval of 10.5 ms.
The gateways on busy hosts kept their clients too, unless they were among the quarter that could be [withdrawn](slow-gateways.md). The SDK's [sets](gateway-sets.md) had equal, fixed sizes, and each client compared two gateways' loads.

Only separate one-core machines have these costs. The smallest cluster that shows them is the busiest region, here with 12 replica nodes and 21 gateways at 17,400 payments/s from 200 unary gRPC clients with TLS.
A second region on three larger machines sent it the other 42,600 payments/s as postings. There were 2,000,000 accounts, and no run had a violation.

**The set was noisy, and became more so:** the hosts took over 10% of a third of the gateways at first, and over 20% of half of them at the end. The generators had passed their test of timers, and up to three of six then lost
more time than they used. So the variants alternated within a run, by the wall clock, and only the figures of one table compare. A share is that of the local payments, timed from their sending, as the mean of the windows.

## Options

The commit "Experiment: alternate how plain clients choose their gateways, and the nodes' intervals" has the code. Windows of 5 s, two or three each:

| A client sends to | On time | p50, ms | Busy: leader, gateway |
| --- | --- | --- | --- |
| The least busy of three, among 17 gateways | 0.806 | 21.8 | 58%, 49% |
| The same among 21 | 0.758 | 22.9 | 49%, 46% |
| One of 21 | 0.818 | 22.2 | 55%, 43% |
| **One per shard, from four sets of five** | 0.917 | 16.5 | 49%, 44% |

Next, the gateways were ranked by their steal time in that run, to estimate what choosing few and quiet ones could gain. Reads' responses waited for up to 40 ms. Four windows each:

| Gateways | On time | p50, ms | Late on the best five gateways |
| --- | --- | --- | --- |
| The best 10; 12; 15, for all shards | 0.783; 0.800; 0.844 | 20.8; 21.1; 20.4 | 5 to 15%; 5 to 10%; 5 to 7% |
| The best 14, in two sets | 0.885 | 17.8 | 2 to 5% |
| The best 12; 16, in four sets | 0.849; 0.915 | 17.3; 15.8 | 3 to 4%; about 1% |

- **Wrong guess: a client that keeps to one gateway saves it a third of its packets,** since responses share them. It saved 8%.
- **Wrong guess: fewer, busier gateways relieve the leaders.** They reach their own quota first.
- **Wrong guess: a quiet machine stays quiet.** Two of the best 12 had 29 and 40% late four minutes later. So fixed sets lose most of what they gain, which is why the SDK's four sets had been worse than two.

Not built, since each adds a machine's stalls and 2 to 5 ms to every payment: followers that gather their shard's batches, and gateways that pass requests to the right set.

## Decision

The sets need lengths that follow the machines, and one place that knows them all. Each gateway already reported to the coordinator's leader, which now answers with weights. `GetGatewayRoutes` turns those into one gateway
per shard for one client, so a client in any language needs a hash and a list, and no policy. That deleted the SDK's comparisons of loads, its overflow between sets and its avoidance of slow gateways.

| Question | Decision |
| --- | --- |
| What is a gateway's cost? | Its busy share, plus 2.5 times the share that it loses to its host or to stalls. The quota appears as steal time too. The next two tables had a factor of 5. |
| An integrating controller? | No. Clients that ignore the routes would wind it up. A weight is e^(-cost / 0.08) relative to the median, of a cost that is smoothed over 8 s, so a new leader needs no state. |
| A gateway that starts is idle, and so looks best | Its cost starts at 0.8, and no weight exceeds twice the median. |
| How long is a shard on the line? | In proportion to its requests. Equal lengths [saturated the gateways of a busy shard](bugs/routes-saturate-some-gateways.md). |
| Route by the account's position on the line, instead of by a draw per client? | No. Loads would be exact, but each client would need every gateway, and its responses would share no packets. |
| Push the routes? | No. A stream from a stalled gateway is silent, and JSON clients have none. Polls cost a gateway at most 40 calls a second, up to 400 clients each. |
| An idle gateway | It now reports too, or it could not be told from a dead one. That raised its packets from 18 to between 24 and 30 a second. |

Windows of 15 s, three each, from the three generators that lost the least:

| | On time | p50 / p99, ms | Leader: busy, packets/s |
| --- | --- | --- | --- |
| The least busy of three gateways, with withdrawals | 0.892, 0.867, 0.887 | 20.5 / 54 | 58%, 3,760 |
| Routes with equal weights | 0.902, 0.882, 0.854 | 18.0 / 90 | 51%, 2,770 |
| **Routes with weights** | 0.925, 0.957, 0.962 | 16.8 / 55 | 52%, 2,960 |

So neither half gains anything alone. The weights did not oscillate, and followed a host that became busy within one sample of 7 s. The scale of 0.08 is a first guess.

### The intervals

Eight windows of 5 s each, while the median gateway lost 11% of its core. The windows of one variant ranged over 0.15, so these show the costs and no winner.

| Gateways' interval, round | On time | p50, ms | Leader busy |
| --- | --- | --- | --- |
| As they adapt: about 6.5 and 4 ms | 0.883 | 17.9 | 48% |
| 8 and 6 ms | 0.878 | 19.7 | 40% |
| 10.5 and 4 ms | 0.859 | 20.3 | 42% |
| 5 and 5 ms | 0.858 | 17.8 | 47% |
| The leader acts as if saturated | 0.854 | 20.0 | 40% |

A leader's turns of over 4 ms used at most half, and mostly under a fifth, of that time on the CPU. So they are the host's, and on two of the leaders they came at one offset of each 100 ms. Its profile is flat.

## At full size

Whether this holds with five regions, 40,000,000 accounts, each interface and the 120 machines of the target needs those machines. [Where the time goes](where-the-time-goes.md#the-fleet-with-routes) has the whole runs.
These variants alternated in windows of 10 or 15 s, on a set whose median gateway lost 8 to 12% of its core. A third of the 31 generators lagged at any time. So a window's figure is the local share of the generator at the upper third
of each region, weighted by the regions' loads, which is better than the run's.

| Run | Variant | Windows | Mean |
| --- | --- | --- | --- |
| gRPC, 4,000,000 accounts | Lost time counts 5 times | 0.941, 0.914, 0.881 | 0.912 |
| | **2.5 times** | 0.915, 0.941, 0.966, 0.951 | 0.944 |
| | 5 times; an interval of 8 ms and rounds of 6 | 0.933, 0.855, 0.916, 0.935 | 0.910 |
| | 5 times; leaders 60% saturated, and every read's response waits | 0.930, 0.964, 0.948, 0.832 | 0.919 |
| | 3 times, and work above 50% 4 times; 8 and 5 ms; reads wait | 0.977, 0.976, 0.915, 0.793 | 0.916 |
| SDK, just after the import | **2.5 times** | 0.833, 0.834, 0.895, 0.725 | 0.822 |
| | That, with a stream's pace by the square of the load, and reads that wait 12 paces instead of 3 | 0.758 to 0.899 | 0.828 |
| | That, at 1.5 times | 0.815 to 0.940 | 0.867 |
| gRPC, the same three | **2.5 times**; squared; squared at 1.5 times | 0.918 to 0.960; 0.890 to 0.950; 0.874 to 0.957 | 0.944; 0.928; 0.928 |

The ranges overlap, so the factor of 2.5 rests as much on single gateways. With 5, those that were 60% busy and lost 2% had 7 to 8% late, and some that were 37% busy and lost 8 to 12% had 3 to 4%.
"Experiment: pace a gateway's streams by the square of its load" gained nothing, and was removed.

In the simulator's model, transactions beside `peak` rose from 0.29 to 0.54 on time with 4 shards, and from 0.70 to 0.84 with 8. The new figures follow 10 s of warm-up, since the first draw of the routes is uneven.

## What stands in the way

- **The good gateways are at their quota.** Where 7 of 17 lost over 15% of their cores, the others were 60 to 66% busy and had 12 to 29% late. More gateways now cost a leader little, but the target allows 60.
- **Followers are 27% busy.** Not built: routes that name them. The quiet ones had about a sixth of the busiest region's load to spare, but they are also the ones for which commits wait, and to which slow leaders hand over.
- **Hosts take more the longer the machines run.** On both sets, the median gateway lost 4 to 6% at first and 11 to 12% after half an hour. Machines that lost 25% did so even when idle.
- **Every other second is up to 10 points worse** on 165 machines, from the tunnel's probes.
- **HTTP/1.1 collapsed with routes,** to 0.29 against 0.67 without, on gateways that it overloads either way. The cause was [a handshake for each waiting request](http1-pools.md).
- A client behind a load balancer cannot follow routes, and is as before. Withdrawals stay for it.

## The rules of the client libraries

- A client keeps `Execute` streams to the gateways of its [routes](../docs/api.md#gateway-routes), which avoid slow machines, and sends each operation to its account's.
  Calls that start together share a message, and messages keep the node's `batch_interval_us`, toward a gateway with bursts of four. On a gateway, reads wait for a write's message: in Java and TypeScript until 3 such intervals or 20 ms after the last one, and in Go [up to 40 ms](../docs/sdk.md#gateways).
  It refreshes its routes only while it has calls.
- It keeps at least two streams that work, and for that ranks the other gateways at random, and then the other nodes.
  With a single address, as of a [load balancer](../docs/deployment.md#load-balancers), both go to that.
- Another stream gets the calls of one that connects, ends, is silent or reports `not_serving`.
  A gateway sends nothing unasked, so one that is not serving is probed until it serves again.
- It calls `GetStatus` at its start, after failures, and when `settings_digest` changes.

The Go SDK also has these:

| The client moves | When |
| --- | --- |
| To the gateways | At its start, if they have about 16 other clients. Later, if a leader is over 40% busy and gets less than an eighth of its clients' operations from this one, unless this one sends over half of the next row's rate. |
| To the leaders | If it sends over 1,500 operations a second per shard, and 6,000 in all, or no gateway works |

It sends an operation to the gateway that its [routes](../docs/api.md#gateway-routes) name, and keeps streams to at least two. Any gateway serves any request.

| It uses another gateway | When |
| --- | --- |
| For new operations | The named one is connecting, drains or fails |
| And repeats the operations, with the same IDs | About 80 ms after a write, the gateway has answered neither that nor a probe. This happens at most once a second, and only if the other is under 85% busy. A slow read, or a payment that waits for another region, is never repeated for that. |

A busy node asks its clients for up to 20 ms between their messages, unless they set `BatchInterval`. Toward a gateway that is a mean, with bursts of four, so a write on a sparse stream does not wait.
While calls overlap, a default account read waits up to 40 ms to share its message to a busy gateway, and its result up to 20 ms. With `DisableLeaderRouting`, the client always uses the gateways in its endpoints file.
