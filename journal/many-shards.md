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

Reads missed the target of 300 ms, and the model's p99 of 280 ms was too optimistic.

In the first run the coordinator's leader lost its leadership, and the node that leads shard 0 had both groups for 10 s. That shard had 0.749 on time.
A leader that an election gives a second group now passes it to a replica that leads none.

## Rounds that carry the answers

**Wrong guess: watches set the read p99.** The model counts about 3% of the reads as watched, but with 1,000,000 accounts only 0.1 to 0.5% take two
rounds. The others probably join the watch of a waiting debit. A read waits for the slowest of 64 sources, so the machines' p99 is more likely
that of stalls and handovers anywhere in the region, added to a median of 250 ms.

Two leaders exchanged four envelopes per interval of 195 ms: a round and an answer each way. Now they alternate every quarter of that interval, and
a round carries the answer. A read then waits 1.5 periods of 97 ms plus one delay, not 195 ms plus two. Only send times change, so the safety argument does not.

| Model, one run each | Accounts | Read p50, p99, p99.9, ms | On time | Leader's messages | Follower's |
| --- | --- | --- | --- | --- | --- |
| Before | 1,000,000 | 240, 277, 475 | 0.992 | 759 | 1,399 |
| A late answer waits for the next round | | 173, 241, 341 | 0.993 | 758 | 1,418 |
| **A late answer leaves at once** (`91835a4`) | | 173, 210, 342 | 0.990 | 759 | 1,423 |
| Before | 100,000 | p99 473 | 0.987 | 778 | 1,368 |
| A late answer leaves at once | | 172, 339, 360 | 0.987 | 779 | 1,387 |

- At 24 shards half a period is shorter than the path through two proxies. With late answers waiting, the read p99 rose from 158 to 187 ms. Hence the least period.
- The phases follow the wall clock. Deriving them from the peer's messages has a stable state in which both send at once, by calculation.
- Listing every read's account in its first round was not built. By estimate it would make 0.4% of the payments wait for their credit, to speed up as few reads.

## Not done

- **A grid.** By estimate, 14 links that send every 15 ms take 1,870 messages per shard and second. The mesh takes 1,440, and its period grows with the
  shard count. A grid would shorten reads, and expose each route to a third shard's machines.
- **The coordinator** has 2,220 messages per second and 59% of a core, the most of any node.

## The intervals at b49466a

The cut interval is 1.2 ms per shard, and at least 20 ms; on a one-core machine, 2.4 ms per shard and at least 50 ms.

The credit barrier's rounds are at least 1.5 ms per
shard apart (3 ms on one core), and five can be in flight. Above eight shards, each source is asked at its own phase of that interval.
From 40 shards (47 on several cores) the interval is halved: two leaders alternate by their wall clocks, and each round carries the answer to the other's.
