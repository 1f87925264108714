# Gateways as a role, and the SDK's use of them

## Problem

On 60 one-core machines at `74d0812`, one SDK client per region had 0.92 of its payments on time, 16 had 0.75, 64 had 0.28 and 200 had 0.04. A packet costs such a machine 60 to 130 µs,
and each client costs each leader two per batch. A prototype with twelve spare nodes in front of one region's leaders carried its unary calls at 0.95 instead of 0.18.
[gateway-batches.md](gateway-batches.md) covers the path from a gateway to the leaders. This entry covers the node itself and its clients.

The loopback runs below shared a 32-core machine whose load average was 100 to 160, so their latencies are a rough guide. Nothing here ran on separate machines.

## A node without a disk

| Option | For | Against |
| --- | --- | --- |
| A spare node, as in the prototype | No new code | It needs `--format` and witnesses, is a witness and a target for replicas, and stops with its disk. An idle follower had 310 packets/s on loopback. |
| A separate proxy program | Small | A second implementation of tokens, revocation, limits, snapshots and the feed |
| The same host on an in-memory file system | No branch in the host | It would still run the write-ahead log and its checks, for nothing |
| **The same host with no log** | One implementation | About ten branches, which the simulator's gateways exercise |

An idle gateway in a region of six nodes and four shards has **56 TCP segments/s**, both directions counted, on its connections to the five leaders. It adds **11 to each leader**, and none to
a follower or another region. The core sends nothing: the segments are two notices a second, their acknowledgements, and the transport's keepalives. Three things had to go for that:

- **The exchange of clocks.** A gateway needs the time only to expire tokens while its own clock is behind. That takes a lower bound, which needs no echo. A leader sends the time that it has
  checked, not its own clock, so one wrong machine expires nothing. A vote among the leaders' clocks was rejected: they may all be in one zone.
- **Link checks from the leader's end.** A notice that has no answer would start a probe every second. Only the gateway checks, when notices are missing. That finds a relay for both directions.
- **Keepalives to the followers** that a starting gateway asks for their leaders. Those connections are dormant, and close after two minutes.

A restore of the region fences a gateway in place: it fails its calls, drops its unsent messages and forgets the leaders. Exiting, as a fenced node does, would only have added a manual step.

## When a client uses gateways

The danger is a cycle: clients leave a loaded leader, the leader relaxes, and they return. So no rule for returning looks at the leaders.

| Option | Verdict |
| --- | --- |
| Slots at each leader, renewed every second, as for the redirects | A client needs a stream to each leader to ask, which is the cost to be avoided |
| Return when the client has a quarter of the region's operations | Stable, but the leaders would have to report their rates through the gateways |
| Return when a gateway has few clients | Twelve clients on twelve gateways would all return, and be sent back |
| **Leave on a loaded leader's advice; return on the client's own rate** | Chosen. A light client that is left alone stays at a gateway, which costs it a hop. |

A new client asks a gateway first, and estimates the fleet from that gateway's streams. Otherwise 2,000 clients would begin with 2,000 handshakes on every leader. The first dozen or so
see empty gateways and go direct, until a leader is loaded: 11 of 200 did in one run.

## Which gateway

[gateway-sets.md](gateway-sets.md) extends this to several sets, and replaces the handling of slow gateways.

Each client ranks the gateways at random, and keeps streams to the first two that work. It probes its standby about once a second, and changes over with the probability
(its primary's load - the standby's) / (2 × its primary's), which would even out the two if all clients did the same. A new gateway enters two of every *n* pairs, without any periodic reconnection.

- **Wrong guess: the first gateway to answer can be the primary.** All clients dial in the order of their endpoints. Of two gateways, the first got 3,175 segments/s and the second 1,680. The rank now decides.
- **Wrong guess: CPU time shows a slow machine.** A frozen process uses none. A gateway now adds three times its share of stalls to its load. With one of four gateways frozen for 30 of every 100 ms,
  and 200 clients, its answers fell from 1,058 to 835 segments/s after about 3 s, and to 216 after about 7 s.
- A client polls no status through a gateway. At one per 2 s, 2,000 clients would ask for 1,000 a second. Each message of results has a digest of the settings instead.

## Repeats

A read takes 60 ms and a borrowing payment 250 ms, so a request's age says nothing. A gateway that has sent nothing for 40 ms after a write is probed, and is stalled if that has no answer for another 40 ms.
The client then **moves** its operations, with the same code as for a silent node. Keeping both attempts alive would need a second owner per operation, and would gain only when the stall ends within the
15 ms of the second attempt. Unary calls, hints among them, wait for the silence timeout. A client moves early at most once a second, and not to a gateway that is 85% busy.

The fault suite has 48 clients and three gateways. These are the local payments of the 2 s after each fault, in one run:

| Fault | p50 | p98 | Slowest |
| --- | --- | --- | --- |
| Kill | 4.4 ms | 14 ms | 28 ms |
| Pause | 4.6 ms | 83 ms | 149 ms |
| Stop | 4.0 ms | 13 ms | 35 ms |

## The pace at a gateway

The interval grows from 0 at 45% of the core to 20 ms at 95%. Reads wait up to three intervals for a write with which they can share a message, in both directions.

The simulator ran `peak` at 60,000/s with 200 clients per region, for one measured second and one seed, on an early version of the batches to the leaders. With its usual 150 µs per packet, the leaders
were saturated whatever the clients did. So these runs had 80 µs per packet and 20 µs per operation. Messages are the clients' batches and answers in the whole run.

| Interval | 12 gateways: on time | Local p99, ms | Messages | 8 gateways: on time | Local p99, ms |
| --- | --- | --- | --- | --- | --- |
| None | 0.981 | 24.6 | 847,000 | **0.408** | 1,260 |
| 6 ms, reads like writes | 0.980 | 26.9 | 736,000 | **0.660** | 675 |
| 6 ms | 0.980 | 26.2 | 583,000 | 0.981 | 24.5 |
| 12 ms | 0.964 | 31.3 | 506,000 | 0.974 | 29.7 |
| By load, reads like writes | 0.980 | 26.1 | 669,000 | 0.977 | 28.7 |
| **By load** | 0.981 | 24.9 | 621,000 | 0.980 | 26.4 |

The reads' wait costs them about 8 ms at p99.

## The pace at a leader

The old interval, from the number of busy streams, is now the one at 65% of the core. At 40% it is a third of that, and never below the round interval, so one client's is unchanged.
Three one-core nodes on loopback, 64 clients and 5,000 payments/s with their reads, in alternating runs of one build:

| Interval | Local p50, ms | Local p99, ms | On time |
| --- | --- | --- | --- |
| By the streams | 13.9, 15.6, 14.1 | 41.7, 37.7, 33.2 | 0.968, 0.952, 0.976 |
| By load | 11.2, 9.6, 8.7 | 33.3, 30.6, 27.4 | 0.981, 0.988, 0.994 |

An earlier series, against an older build, had the same gain at p50, but p99s of 86, 51 and 93 ms against 31, 34 and 38, with single delays of 220 to 400 ms. Their cause was not found.

**Wrong guess: the load can be followed at once.** A sample is up to 400 ms old. Sixteen new clients at 3 ms saturated a simulated leader before that, and the p99 was 100 ms instead of 26. New streams now reset the
interval to the longest, from which it falls in ten steps.

## What deleting the redirects costs

Redirects to followers relied on the proxies, and applied from nine busy clients on. Without gateways, such a region is now worse off. The simulator at its usual costs, `peak` on 12 nodes per region:

| Clients per region, payments/s | With redirects | Now |
| --- | --- | --- |
| 1, 60,000 | 0.981 | 0.981 |
| 4, 60,000 | 0.981 | 0.982 |
| 8, 60,000 | 0.978 | 0.977 |
| 16, 15,000 | 0.989 | 0.979 |
| 16, 30,000 | 0.984 | 0.951 |
| 16, 60,000 (two seeds) | 0.953, 0.940 | **0.749, 0.730** |

In the last row the leaders are 73 to 80% busy at the longest interval, so no pace helps. When their costs also rose abruptly from an idle state, they had only 0.52 and 0.56 two seconds later. Such a region needs gateways.
