# Sets of gateways, and leaving a slow one

## Problem

Five regions of one-core machines, with 4 shards, up to 17 gateways and 200 SDK clients per region, had 0.86 of their payments on time on a noisy set. Every gateway exchanged a batch with
every leader, so a leader had about 4,600 packets/s and was 55 to 80% busy. One that lost 15% of its core saturated, at 0.47 on time. Gateways that lost 25 to 45% of their core kept their clients,
and had 25 to 47% late payments against 3% on the best. A client had only two candidates, and an early repeat after 80 ms saves no payment from a stall of 10 to 70 ms.

The loopback runs had 4 cores of a machine whose load average was 100 to 200, so only their counts mean anything.

## The sets

Shards and gateways lie on one line, and a set has the gateways that overlap its shards. [Routes](gateway-routes.md) have since replaced all of this.

| Option | Verdict |
| --- | --- |
| Rendezvous hashing of gateways to sets | Not built: 17 gateways give sets of very different sizes |
| The gateway's number modulo the set count | Not built: one removal moves most gateways, and sets of 4 and 5 differ by a quarter |
| **Ranges, with shared gateways at the boundaries** | Loads are equal, and a change moves only the gateways at the boundaries, unless it changes the number of sets |

Clients take the list from a status, since their endpoints files may differ. Each has two streams per set, so 2,000 clients give each of 17 gateways about 940 instead of 235. The probes stay
at about 30 a second per gateway, and returns from an avoidance at 10 handshakes a second.

On loopback, with 40 clients at 2,000 payments/s, a leader had 4 or 5 busy gateways instead of 15 or 16, and the others only their 12 idle segments/s. In two alternating pairs of runs, its segments with gateways fell from
1,660 to 2,060 a second to 1,370 to 1,650, leaving out one node per version whose leadership probably changed. The fall is small because few batches fill at this rate. A gateway had 880 to 1,000 in both. With 100 clients, which
overloaded the cores, the leaders' total did not fall at all.

**Sets move work from the leaders to the gateways.** A client's operations are divided over its streams, so fewer share a message. The simulator ran `peak` in one region of 12 nodes, 17 gateways and 200 clients
at 18,000/s, with `--single-core --charge-cpu`, its usual 150 µs per packet, no slow machine and three seeds:

| Sets | On time | Local p50, ms | Median leader: messages/s, busy | Median node (a gateway), busy | Clients' batches |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.661, 0.525, 0.706 | 26.3 | 3,930, 80% | 59% | 365,000 |
| 2 | 0.980, 0.995, 0.979 | 20.0 | 3,100, 79% | 57% | 476,000 |
| 4 | 0.969, 0.987, 0.985 | 19.1 | 2,660, 62% | 73% | 596,000 |

## Slow gateways

A client among 2,000 has two payments a second per set, so its own latencies cannot show a slow gateway within 2 s. That option was not built. A gateway reports its stalls of the last 2 s instead,
which it detects after 1 s.

**Wrong guess: all clients can leave at once, since each goes to another gateway.** That passed every test of the routes, and emptied a slow gateway on loopback within 1.5 s. But when the simulator's
clients ran the same code, seeds with many slow gateways had 0.03 and 0.49 on time, against 0.78 and 0.88 without any avoidance. The healthy gateways exhausted their CPU quota, reported the resulting stalls, and were left
in turn. A slow gateway makes a third of its payments late, and a saturated one all. So:

- A client leaves at a rate that follows the spare capacity of its other gateways, and not at all above 68%. It returns from 76%.
- A gateway does not report stalls that its own load may have caused. Stalls add at most 25 points to its load, so it still gets clients before the others saturate.
- The move to another set's gateway needs no probe. It was first a part of the comparison with the standby, which runs only every 3 s in a large fleet.

With `--slow-share 0.25`, the same region had these shares, in four seeds with 3 measured seconds each. A packet cost 90 µs and an operation 20 µs, at which one set's leaders are 60 to 73% busy, as on the real machines.
Without avoidance, stalls still count toward the load, and clients still overflow.

| Sets | Avoidance | Only gateways are slow | Mean | Any machine is slow | Mean |
| --- | --- | --- | --- | --- | --- |
| 1 | No | 0.964, 0.905, 0.735, 0.930 | 0.884 | 0.884, 0.811, 0.702, 0.842 | 0.810 |
| 1 | Yes | 1.000, 0.964, 0.928, 0.999 | 0.973 | 0.917, 0.879, 0.885, 0.901 | 0.896 |
| 2 | Yes | 1.000, 0.935, 0.847, 0.993 | 0.944 | 0.922, 0.873, 0.827, 0.903 | 0.881 |
| 4 | No | 0.990, 0.943, 0.837, 0.968 | 0.935 | 0.908, 0.867, 0.797, 0.878 | 0.863 |
| 4 | Yes | 0.997, 0.917, 0.824, 0.971 | 0.927 | 0.911, 0.823, 0.769, 0.869 | 0.843 |

Avoidance gains 0.09 with one set, and **nothing with four**, whose gateways have no capacity to spare. A limit of 60% instead of 68% gave 0.886, 0.877 and 0.864 for one, two and four sets in the last column.

On loopback at 700 payments/s, where the others have capacity, a gateway that was frozen for 30 of every 100 ms went from 145 requests/s to 128, 109, 51 and 0 in steps of half a second. With two
candidates and only the comparison of loads, it took 7 s.

## On separate machines

The best number of sets depends on whether the leaders or the gateways are nearer their limit. In the simulator, two sets were about as good as four at the high packet cost, and better at the low one.
120 one-core machines of a [very noisy set](where-the-time-goes.md) then ran `peak` at 60,000/s from 200 clients per region, in alternating runs of 20 s on 1,000,000 accounts. Every report is invalid, because generators lagged.

| `minSetSize`: sets of 17 gateways | On time | Local p50, ms | Median leader's packets/s | Median gateway: packets/s, taken by the host |
| --- | --- | --- | --- | --- |
| 3: four | 0.443, 0.374 | 32, 36 | 3,190, 2,950 | 3,270, 2,990; 10%, 19% |
| **6: two** | 0.647, 0.466 | 25, 31 | 3,260, 3,330 | 3,180, 3,240; 4%, 11% |
| 100: one | 0.545, 0.545 | 28, 28 | 3,370, 3,180 | 3,060, 3,140; 4%, 5% |

Four sets were the worst in both rounds, and hardly relieved the leaders: the interval falls with the number of busy gateways, and clients that overflow make a gateway busy for other leaders too. One and two sets cannot be
told apart, so the simulator decides for two. The third round was not run.

The simulator's clients do not repeat the requests of a stalled gateway.

## An idle client's monitor

It now ticks every 250 ms while no answer is awaited, and a call restores the 10 ms. In one process, 2,000 idle clients of 17 gateways use 0.35 cores instead of 2.01.
