# The batches between gateways and leaders

## Problem

A spare node already took any request, but its calls went through the leaders' proxies and express lanes. A prototype carried the busiest region's unary calls on twelve such nodes at 0.77 on time, and at
0.95 with one direct batch per 6 to 8 ms and rounds of 3 to 4 ms. A payment then waits for two timers, the gateway's and the round's.

On one machine a packet is cheap, so only separate one-core machines can show which interval is best, and whether aligning the batches with the rounds gains anything. The smallest cluster
that answers it is the busiest region alone, with 12 replica nodes and 17 gateways. A second region adds the postings that a leader also applies.

## Options

| Option | Mechanism |
| --- | --- |
| **Unaligned** | The leader states an interval. A gateway sends at once if that has passed since its last batch. Rounds run every 3 to 4 ms. |
| Aligned | Rounds start on a grid. The leader tells each gateway when to send, with a lead that it adapts so that 1 batch in 20 misses its round. The gateway filters the offset between their clocks, so a delayed reply shifts nothing. |
| Aligned, with half rounds | A batch that has missed its round gets another after half an interval. "Tight" lets 1 in 6 miss. |
| Deferred reads | Aligned, and a batch without a write skips one round. |

In all of them the leader answers a batch with one envelope at the commit, which the replies to reads join. The commits "Experiment: variants of the batches between gateways and leaders" and
"Experiment: alternate the variants of gateway batches every 4 s" have the code.

## Measurements

All runs are `peak` from 200 unary gRPC clients per region, with TLS, on one-core machines with a tunnelled network. None had a violation.

**Separate runs could not tell the options apart.** One region at 18,000/s, 15 s each, before the API server became cheaper:

| | `on_time_share` | Local p50, ms | Median leader: busy, packets/s |
| --- | --- | --- | --- |
| Aligned, 8 ms | 0.938, 0.893 | 16.8, 18.6 | 56%, 4,400; 61%, 4,900 |
| With half rounds | 0.933, 0.886 | 17.2, 17.6 | 58%, 4,800; 59%, 5,300 |
| With half rounds, 10 ms | 0.870, 0.905 | 18.7, 18.6 | 54%, 4,400; 57%, 4,400 |
| Aligned, 6 ms | 0.878, 0.868 | 17.4, 18.1 | 69%, 5,900; 60%, 6,000 |
| Unaligned, 8 ms, rounds of 3 ms | 0.891, 0.928 | 15.7, 14.9 | 69%, 6,000; 65%, 5,500 |
| Unaligned, 6 ms, rounds of 4 ms | 0.826, 0.873 | 17.0, 16.7 | 64%, 6,500; 66%, 6,500 |

Two of the four generators later proved to be on busy hosts: their own payments had 0.69 and 0.75 on time, and the others' 0.945. One generator of 8 cores could not send 36,000 requests/s at all,
since the network's tunnel has two processes. Five regions at 60,000/s on a noisy set had 0.839 aligned, 0.828 with half rounds and 0.815 unaligned at 8 ms.

**So the nodes changed the variant every 4 s, by the wall clock, within one run.** Two regions, with four tested generators each. Cells are the on-time share of the local payments, as the mean and range of the windows.

| 36,000/s, 6 or 7 windows each | Share | Local p50, ms | | 40,000/s, 16 or 17 windows each | Share | Local p50, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Aligned, 8 ms | 0.949 (0.935 to 0.970) | 17.9 | | Tight half rounds, 8 ms | 0.952 (0.926 to 0.973) | 17.0 |
| Half rounds, 8 ms | 0.944 (0.922 to 0.965) | 17.0 | | Tight half rounds, 10 ms | 0.951 (0.921 to 0.974) | 17.8 |
| Tight half rounds, 8 ms | 0.946 (0.930 to 0.968) | 16.6 | | Unaligned, 8 ms | 0.946 (0.930 to 0.968) | 16.3 |
| Tight half rounds, 11 ms | 0.955 (0.929 to 0.981) | 18.3 | | **Unaligned, 10 ms** | 0.952 (0.905 to 0.981) | 17.4 |
| Tight half rounds, 14 ms | 0.919 (0.873 to 0.945) | 20.2 | | | | |
| Deferred reads, 8 ms | 0.947 (0.928 to 0.959) | 17.5 | | | | |
| Deferred reads, 11 ms | 0.934 (0.893 to 0.960) | 19.0 | | | | |
| Unaligned, 10 ms | 0.946 (0.906 to 0.978) | 17.2 | | | | |

## Decision

Unaligned, with an interval of 3 ms plus 0.6 ms per busy gateway, up to 10 ms, and rounds of at most 4 ms. It is as good as any, and has half the code. The longest interval that costs nothing leaves a slow leader the most room.
A gateway now sends to [all leaders in one turn](stalls.md), on a grid of at most 10.5 ms, which is what 10 ms and a timer's lateness had been.

- **Wrong guess: alignment removes the wait for the round.** Arrivals scatter by several ms, so the lead that makes 19 of 20 batches punctual left a median wait of 2.4 ms. Unaligned rounds of 3 ms had 1.8 ms.
- **Wrong guess: packets in a burst are much cheaper.** An echo server needs a quarter of the CPU for 32 requests at a time. But a leader was only 5 points less busy with aligned batches, which its fewer rounds explain.
- **The late payments are not the timers'.** In the last run, 80% of them had lost their time in the network stages, which include the wait until a machine reads its socket. The hosts took 5% of the median gateway's core and
  27% of the worst one's, whose clients had 18% late against 3% on the best.
