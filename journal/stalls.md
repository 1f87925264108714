# What stops a one-core machine

## Problem

With a fleet of clients, [three quarters of the late payments](where-the-time-goes.md) waited for a machine that did not read its socket, even on machines whose hosts took under 5% of the core.
The node's own timers cannot tell why: the host, the tunnel that shares the core, the kernel's scheduler, or the process itself.

Only separate one-core machines have these stalls. The smallest cluster that shows them is the busiest region alone, with 12 replica nodes and 17 gateways.

All runs are `peak` at 18,000/s from 200 unary gRPC clients with TLS, on one set of machines at `e14079b0` or a few commits later. None had a violation. The set was noisy: the hosts took 12% of the
median follower's core and 60% of the worst's. One region borrows nothing, so its figures are those of local payments, of which 0.992 must be on time for the target.

## The causes

`perf record -a` traced every context switch of each machine for 8 s. A busy machine has 13,000 a second, so a gap between two is a stall. The hosts' own view of the machines' CPU time came from the provider.

| Machines | Stalls over 6 ms | When |
| --- | --- | --- |
| The four leaders, 62 to 66% busy | 0 to 0.3% of the time | |
| Gateways up to 61% busy | 0 to 0.2% | |
| Gateways 64 to 80% busy | 0.7 to 10.6%, of up to 25 ms | **At the same offset in each 100 ms**, in 169 of 175 stalls on six gateways |
| Machines with a busy neighbour, a quarter of all | 2 to 9% | At random, and at any load |

**The limit is the host's CPU quota, which also pays for the host's work on each packet.** From outside, the gateways that were about 68% busy used 93 to 98% of their core. So a packet costs about 110 µs, half of
which the machine cannot see, and a gateway stalls from about 6,000 packets/s, and a leader from about 4,500. The process has no part in the stalls: most began while the machine was idle or in the tunnel.

**The floor.** With half the load, the same machines had 0.980 on time, and with a sixth 0.978. At a sixth, a leader was still 51% busy against 59%, since it exchanges the same batches.

## Options

The variants alternated within one run, by the wall clock. Cells are the mean on-time share of the seconds. Only figures of one table row compare.

| Option | With | Without | What else changed |
| --- | --- | --- | --- |
| The process has real-time priority, so that the tunnel takes its packets in bursts | 0.898 | 0.898 | A gateway is 3 points less busy |
| A nice value of -20; `SCHED_BATCH` | 0.904; 0.885 | 0.898 | Nothing |
| Clients weight their three gateways by requests per busy second, as gRPC's `weighted_round_robin` does | 0.855 | 0.900 with the fewest requests in flight; **0.945** with [withdrawals](slow-gateways.md) too | |
| That, counting steal time 4 times; 10 times; 4 times among six gateways | 0.907; 0.926; 0.920 | The same | |
| A read's response waits up to 15 ms for another on its connection; up to 40 ms | 0.914; 0.931 | 0.907 | 10 and 17% fewer packets on a gateway, and 3 to 5 points less busy |
| A gateway sends to all leaders in the same turn | 0.909 | 0.907 | Up to 2 points less busy |
| That, and it reads its clients only every 6 ms | 0.892 | 0.907 | |
| Those two with the wait of 15 ms; and rounds of 6 ms; or an interval of 12.5 ms | 0.924; 0.895; 0.914 | 0.907 | Rounds of 6 ms leave a leader 3 to 7 points less busy |
| A second run, with 48 seconds each: the wait of 40 ms; **that and the common turn**; those and 12.5 ms | 0.916; **0.927**; 0.909 | 0.905 | |

Separate runs of 35 s, alternating:

| Gateways | `on_time_share` | Median leader's packets/s |
| --- | --- | --- |
| 17 | 0.930, 0.899, 0.906 | 3,100 to 4,000 |
| 21 | 0.891, 0.920, 0.910 | 3,600 to 4,500 |
| 26 | 0.954, 0.872, 0.879 | 4,500 to 4,800 |

One connection per client instead of three saved a gateway 15% of its packets, but leaves a plain client no way around a slow gateway.

The commits "Experiment: weight gateways by their reported load" and "Experiment: delay the responses to reads, and send a gateway's batches together" have the code.

## Decision

A gateway sends to all leaders in the same turn. A default read's response waits for another one on its connection, for a time that grows from 0 at 45% of the machine to 40 ms at 62%, and for about half of that
on average. So a loaded gateway trades the reads' latency for the payments'. Session reads, and a connection without another open request, never wait.

- **Wrong guess: more gateways.** Each costs every leader 200 packets/s, so the leaders reach their quota as the gateways leave theirs. Freeing the followers' machines for gateways would gain nothing in the busiest regions.
- **Wrong guess: weights are better than withdrawals,** since they have no cliff. A busy neighbour stalls a machine at any load, so any share that it keeps is late. The variants changed every 12 s, which may have been too short for the weights to settle.
- **Wrong guess: the leader's wake-ups.** The scheduler and the polls were a tenth of its process, and the rest of the profile is flat.
- **Wrong guess: BBR's pacing delays small messages.** The connections stayed in its start-up phase, at over 2 Gbit/s.

## What stands in the way

A plain request can arrive at any gateway for any shard. So a region needs enough gateways for 2 packets per request, and each leader 2 packets per gateway and interval. At 18,000 payments/s with their reads, no count
keeps both under the quota once a quarter of the machines must be avoided. And with both far under it, these machines still made 2% of the payments late, against the 0.8% that the target leaves.

## The hub and the fixed costs

Whether [the hub](hub.md) and the lower [fixed costs](fixed-cost.md) reach the targets for reads, packets and 180,000/s depends on the same costs per packet. That needs the 60 machines of the targets, and so do the faults at the peak.
The split and the fleet need 120. [Where the time goes](where-the-time-goes.md#one-client-per-region-with-the-hub) has the answers.

[Routes](gateway-routes.md) later gave each leader fewer gateways.
