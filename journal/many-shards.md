# Sixty-five shards on one-core machines

## Problem

One region of 195 one-core machines ran `peak` at 120,000/s with 1,000,000 accounts (`2719406`, one run of 25 s). It had 0.649 of the payments
on time and a read p99 of 1,139 ms, with 218,565 fallbacks to the direct path, 1,334 suspended proxies and 69 handovers for speed. The payee
tables were still filling. At that size, the machines' network tunnel takes about 105 ms of CPU time on each, within the same 400 ms of every 2 s.

## Reproduction

`--steal-cpu` takes that time in 35 random slices of 3 ms. The real distribution within the window is not known.

```sh
go run ./cmd/escrowsim --workload peak --faults= --route-to-leaders --single-core --charge-cpu --steal-cpu --clients 4 \
  --regions 1 --nodes 195 --shards 65 --rate 120000 --accounts 1000000 --duration 4s --warm-up 2s
```

All figures below are from that model: one run of seed 1, stopped before the final verification. Messages are the median node's, sent plus
received per second after the warm-up, without clients.

| | On time | Local p99, ms | Read p99, ms | Leader: messages, CPU | Follower |
| --- | --- | --- | --- | --- | --- |
| Before, without the steal | 0.269 | 1,504 | 1,869 | 2,501, 77% | 433, 18% |
| Before | 0.144 | 1,793 | 1,977 | 2,582, 78% | 329, 18% |
| **After** (`19eb161`) | **0.990** | 30 | 280 | 731, 44% | 1,187, 36% |

So the model saturates without the steal. Lookups of missing payees and the barrier's messages saturate a leader. It then has too few rounds to
count as busy, and does without its proxies. The model shows neither the machines' number of fallbacks (658 in 2 s) nor any handover.

## Each change

Each row lacks one change. These runs have 100,000 accounts, so more reads meet a credit and take two rounds.

| Without | On time | Local p99 | Read p99 | Leader's messages | Follower's |
| --- | --- | --- | --- | --- | --- |
| (all changes present) | 0.986 | 31 | 475 | 728 | 1,195 |
| Polls for payees every 10 ms after a page of 32 accounts | 0.866 | 279 | 843 | 780 | 1,576 |
| A fan-out to 16 leaders counts as full load, which lengthens rounds and client batches | 0.963 | 45 | 464 | 1,126 | 1,400 |
| A proxy may lag by the barrier's interval, not 36 ms | 0.982 | 36 | 477 | 728, at most 1,460 | 1,200 |
| Both proxies serve the region's leaders | 0.984 | 34 | 480 | 726 | 1,721 |
| That fan-out selects proxies, whatever the number of rounds | 0.985 | 32 | 474 | 749 | 1,191 |
| Each source of the barrier has its own phase | 0.985 | 32 | 419 | 729 | 1,212 |
| A route's acknowledgement waits 3 ms per shard | 0.987 | 31 | 476 | 728 | 1,229 |

- **Wrong guess: the burst of 64 messages makes payments late.** Behind proxies it hardly does. Phases reduce late commits from 423 to 277,
  and cost the read p99 56 ms. They were kept for the commits; real machines should decide.
- Not measured alone: background credits wait as long as the barrier's interval, so that they share its envelopes, and a lagging proxy's routes
  move straight to the other proxy. No proxy lagged in the final runs; `TestRoutesOfAKilledProxyMoveToTheOtherProxy` covers that.

With 4 shards on 5 regions of 12 nodes, at 60,000/s, three seeds gave 0.982, 0.982 and 0.983 before, and 0.982, 0.983 and 0.983 after.

With 65 shards on 5 regions of 200 nodes, at 600,000/s, the median leader had 760 messages and 57% of a core, and the median follower 1,358 and 48%.
The busiest leader was saturated. That run timed out before its latencies were computed.

## On the machines again

`b35fdd3`, with one 8-core generator, in two consecutive runs on one cluster. Neither had a violation. Packets are per second.

| Run | On time | Read p50, p99, ms | Leader's packets out, in | Follower's | Fallbacks | Suspensions | Handovers for speed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25 s, while the payee tables filled | 0.955 | 251, 578 | 1,141, 894 | 1,478, 1,274 | 17,173 | 19 | 8 |
| 15 s | 0.978 | 248, 507 | 1,191, 928 | 1,517, 1,299 | 7,304 | 12 | 3 |

Reads miss the target of 300 ms. A watched read takes two rounds, and even the model watches about 3% of the reads. So the target needs about
half the interval, which the followers cannot afford in a mesh, or under 1% of watched reads. The model's p99 of 280 ms was too optimistic.

In the first run the coordinator's leader lost its leadership, and the node that leads shard 0 had both groups for 10 s. That shard had 0.749 on time.
Passing the second group to a replica that leads none would avoid that.

## Not done

- **A grid.** By estimate, 14 links that send every 15 ms take 1,870 messages per shard and second. The mesh takes 1,440, and its period grows with the
  shard count. A grid would shorten reads, and expose each route to a third shard's machines.
- **Handovers while all leaders are saturated.** A saturated leader's ticks are late, which probably makes it look slower than its followers. Its
  notices could carry its cost ratio, so that it moves only if that exceeds the other leaders'.
- **The coordinator** has 2,220 messages per second and 59% of a core, the most of any node.
