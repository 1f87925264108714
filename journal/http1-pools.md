# HTTP/1.1 pools behind a limit on handshakes

## Problem

On 120 machines, `bench --clients 200 --interface json --pool-size 32` had 0.29 on time and a p99 of 11.6 s with [routes](gateway-routes.md), and 0.67 and 240 ms without.

## Cause

In that client, a request that found no idle connection opened its own, and waited for it. A busy node [admits few handshakes](connection-overload.md), so:

1. After a stall or a change of a route, a pool's 32 slots filled with requests that waited for handshakes, although an established connection became idle every few milliseconds.
2. The other requests waited for a slot, in order, and that wait counted toward their timeout. One that timed out on an established connection closed it.
3. Each pool so grew to its limit, and its handshakes took the gateway's time. With routes, a client has more pools, the new ones start with one connection, and a gateway's load moves its clients to further new ones.

The node is not at fault: it spent its spare time on those handshakes, and the load needed a fifth of the connections.

## Measurements

Four gateways with TLS shared about half of one core, three replicas another, and the generator had a third. 40 clients with pools of 32 sent `retail` at 2,000 payments/s for 12 s.
The machine had a load average of up to 290 from other work, so the runs of one variant differ widely. The variants alternated, and each cell is a run.

| Pool | On time | p99, s | Connections per gateway |
| --- | --- | --- | --- |
| A handshake per waiting request, with routes | 0.32, 0.87, 0.71, 0.79 | 6.2, 0.23, 2.4, 0.36 | 780, 310, 790, 330 |
| That, without routes | 0.14 | 4.3 | 720 |
| One handshake at a time; a request takes the first idle connection, and leaves its route for one | 0.95, 0.95, 0.83, 0.00\* | 0.05, 0.05, 1.2, 0.52\* | 180, 180, 390, 400\* |
| **That, and a request keeps to its route** | 0.96, 0.95, 0.01\* | 0.05, 0.05, 0.50\* | 190, 180, 540\* |
| That, without routes | 0.94, 0.94, 0.97, 0.00\* | 0.12, 0.07, 0.05, 0.61\* | 100, 100, 90, 410\* |

\* Three consecutive runs, with a p50 of 90 to 140 ms instead of 10. The cause, probably other work on these cores, was not isolated.

The final client then alternated with the old one, both with routes:

| The gateways' share of the core | Before: on time; p99, s | After |
| --- | --- | --- |
| About a half | 0.78, 0.97, 0.95; 0.71, 0.04, 0.06 | 0.94, 0.98, 0.93; 0.06, 0.04, 0.06 |
| A fifth less | 0.24, 0.64, 0.43; 11.3, 3.8, 8.4 | 0.71, 0.81, 0.90; 0.20, 0.20, 0.19 |

- **Wrong guess: the routes are the cause.** The same pool collapsed without them, once its gateways had little spare time.
- **Wrong guess: a request should use another gateway while its own has no idle connection.** That gained nothing, and gives the leaders more batches. The commit "Experiment: grow bench's bounded HTTP/1.1 pools in the background, and leave a route for an idle connection" has the code.

## Decision

A bounded pool opens one connection at a time, and a request takes the first that is idle. It is sent only while the node's timeout fits into its own. The pools of the first routes are warm before the load, like the others.
These three were not measured separately. An unbounded pool still opens a connection per request, since many libraries do, and so it ignores the routes.

One machine cannot show what routes gain, since that comes from the cost of the leaders' packets.
