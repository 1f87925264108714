# Overload by connections and single requests

## Problem

On one-core machines, a cold start of HTTP/1.1 clients with unbounded pools drove goodput to zero. Each waiting request opens a connection, and the handshakes delay the next requests.
Clients could also take all file descriptors, which failed the storage, and hold any amount of memory in streams and unread responses.
The target: at twice its capacity a node keeps 70% of its goodput, and is on time again within 5 s.

## Method

The node is that of [cheap-requests.md](cheap-requests.md). Real clients on two cores cannot overload it, so either busy loops left it a part of its core, or a minimal client sent prebuilt frames.
Goodput counts answers within the client's timeout of 2 to 2.5 s. The machine had a load average of 100 to 200, each figure is one run, and **capacities are known only to about a quarter**.
Loopback has none of the packet costs of real machines.

## Handshakes

A cold start of 200 net/http clients at 1,400 requests a second, on a quarter of a core:

| Code | Answers in each of the first six seconds | Failed, of about 17,000 |
| --- | --- | --- |
| Before | 261, 668, 569, 192, 1, 0; and 264, 702, 474, 31, 0, 0 | 15,300; 15,485 |
| After | 897, 1,611, 1,571, 1,406, 1,453, 1,372; and 736, 1,852, 1,507, 1,446, 1,397, 1,387 | 16; 1 |

After the change, only about half of the answers took under 30 ms during those 12 s, while the node worked through 2,000 surplus handshakes. On half a core, the old code survived 3,000 a second too.

A surge from 1,000 to 12,000 a second for 8 s, from an unbounded pool, on a quarter of a core, where the node served up to 5,900:

| Code | Goodput in the surge's last 4 s | On time again after |
| --- | --- | --- |
| Before, at only 6,000 a second | 0 | Not within 7 s |
| A fixed 125 to 500 handshakes a second, the newest first, and 500 accepts a second in a storm | 800 to 1,600 | 2 s |
| **Handshakes charged by their measured time; one accept per handshake; no setup before admission** | 5,100 to 5,900; in a second run 2,400 to 3,600 | 2 to 3 s |

**Wrong guess: a fixed rate is a share.** On a slow machine, the handshakes took a quarter of the process, and accepting and closing abandoned connections another quarter.
A handshake's wall time includes what the host and other work take, so it scales the rate by itself. The highest rate is 500, since by estimate 1,000 would take all of a real machine's core.

Goodput rises during a surge, because the pool grows only as handshakes are admitted. In 16 s at 7,000 a second it rose to 4,800 and then fell to 2,500, which was not explained.

The queue is in the node because the kernel's is first in, first out: its 4,096 entries would all be abandoned by their turn. A short backlog alone would drop a burst of 2,000 legitimate
clients into the back-off of their SYNs, so it applies only while 2,048 connections wait.

## Requests

With an execution costing e and a rejection r, twice the capacity leaves a goodput of (e − 2r) / (e − r). So 70% needs r below 0.23 e.

| Code, on a whole core, with the minimal client | gRPC at 200,000/s; capacity about 100,000 | JSON over HTTP/2; capacity about 60,000 |
| --- | --- | --- |
| A goroutine for each waiting or rejected call | | 0 at 80,000/s, and no recovery within 5 s |
| No such goroutine; a call that the queue cannot serve in time is rejected before its body is decoded | 0 | 43,000 at 100,000/s |
| The rejection is encoded once, and precedes authentication once 12,288 calls are open | 55,000 | 49,000 at 140,000/s |
| **Every rejection precedes authentication, and delayed ones share timers** | 47,000 | 40,000 at up to 140,000/s, where the client lagged |

From the second row on, the node was on time again within 2 s of the surge's end. The last step was made for slow machines, where fewer calls are open. With real clients, on a twelfth of a core, where about 4,000 a second fit:

| Offered 8,000 a second for 6 s | Mean goodput, third row | Fourth row | On time again after |
| --- | --- | --- | --- |
| grpc-go | 1,600, ending at 0 | 2,300 | 1 s |
| net/http, HTTP/2 | 500, ending at 0 | 500, ending at 0 | 2 s |

**The target of 70% is missed** for HTTP/2: gRPC keeps about half, and JSON from net/http still collapses while the overload lasts. In a profile with grpc-go, reading and decrypting a request and decoding its header
took a quarter of the 10 µs that each could have. net/http sends two TLS records and a new path with most requests, which probably costs more. Once the node falls behind on its sockets, it cannot tell a request's age,
and serves abandoned ones. Not built: closing a connection whose input is seconds behind, which would shed its requests unread. It must spare a stream that is backlogged on purpose. [A later rule](input-backlog.md) measured that backlog instead, and was removed.

On real machines a rejection also costs the packets of an execution, except that delayed rejections of a connection share one. Only clients that back off can relieve such a node.

## What clients hold

One limit of 256 MiB covers unfinished bodies, unread responses and a charge per open request, and the node closes the connections that hold the most. Limits per stream or connection would
multiply to far more than a machine has, or be too small for one batching client. A stream's window fell from 4 to 1 MiB, so that a few hundred stalled streams fit; a larger message extends it.

The connections of both listeners leave 2,048 descriptors, or half of the limit. With a limit of 1,024 and 1,124 idle connections per node, no deposit fails now.

## The limits in full

| Item | Limit |
| --- | --- |
| Connections | 16,384 per listener. Both together leave 2,048 of the process's file descriptors free, or half of them. At a limit, a new connection replaces the oldest that has sent no valid token and is over 1 s old, or else one that has been idle for 5 s. |
| New TLS connections | Per second and core, 500 on an idle node and 125 on a busy one. The newest goes first. Keep connections open, and bound HTTP/1.1 pools. |
| Unfinished requests and unread responses | 256 MiB per node, where an open request counts 4 KiB and a stream 28 KiB. Above that, the node closes the connections that hold the most, first those without a valid token. |
