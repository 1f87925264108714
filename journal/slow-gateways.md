# Withdrawing slow gateways

## Problem

Five regions of one-core machines had up to 17 gateways each, about 50% busy, and 200 plain gRPC or JSON clients that each balance over three gateways by their requests in flight.
On a noisy set, 0.84 of the payments were on time. A gateway's late share followed the share of its core that its host took:

| Taken | 56% | 36% | 27% | 17% | 10% | Under 5% |
| --- | --- | --- | --- | --- | --- | --- |
| Late | 70% | 41% | 18% | 20% | 8% | 3 to 4% |

About a sixth of the gateways lost over 15%, for minutes at a time. They kept almost their full share of the requests, since most requests in flight are reads that take 70 ms anywhere.
A plain client or a load balancer understands only health checks, so the gateway has to fail those.

## Who decides

Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| Each gateway, by a threshold | An overload, or one busy host under all gateways, would fail every check at once. |
| Each gateway, from a list of all lost shares | Two gateways with lists of different ages can both take the last slot. |
| A replicated record in the coordinator | It survives an election, but needs a stored format, and still needs a lease for a gateway that is cut off. |
| **The coordinator's leader, with leases** | One place counts the slots, and silence makes a gateway ready. An election returns the withdrawn gateways until the next leader has measured them. |

A lease lasts 2 s from the time at which the gateway sent the report that it answers, on the gateway's clock. The leader confirms its quorum before it answers, and a new leader grants nothing for 2 s.
So the leases of two leaders never overlap. A slot stays occupied until its last lease has expired.

The reports that replicas exchange could not be reused: a gateway sends nothing to a node that leads only the coordinator. A gateway with clients now sends it two reports a second, which join a batch if that node
also leads a shard. Only a withdrawn gateway gets answers, each after a quorum round of the coordinator. An idle gateway still sends nothing, and does not count as spare capacity.

## The measure

The **lost share** is the greater of the [stall share](slow-machines.md#the-measure) and the mean steal time, both over 6 s.

- Stalls alone miss a busy host. A leader that lost 33% had a mean timer lateness of 2.0 ms against 0.5 ms, which is just the meter's tolerance. Its packets waited in the machine's network tunnel.
- Steal time alone misses a frozen process. It counts only if half of the 24 periods had 5%, so a burst of 2 s withdraws nothing.
- The punctuality of a gateway's batches at the leaders would include the tunnel, but also the leader's own delays and the gaps between requests. It was not tried.

The threshold of 10% is where the late share above has doubled. A quarter covers the sixth that is slow, and takes the others from 50% to 67% busy.
A host takes nothing from an idle machine, so a withdrawn gateway keeps its last lost share until its backoff ends, in the median too. Each trial then costs 3 s or more of late payments, after 30 s to 8 minutes without any.

## Measurements

One region with three nodes and six gateways ran on three cores of a shared machine with a load average over 100. `escrowdb fault slow` froze one gateway for 40 of every 100 ms.
Two generators ran **at the same time**, one with `--ignore-health`, each with 200 clients and `retail` at 200 payments/s for 20 s. Cells are three runs, none with a violation.

| Clients | `local_on_time_share`, ignoring health | Following it | Local p99, ms, ignoring | Following |
| --- | --- | --- | --- | --- |
| gRPC | 0.964, 0.967, 0.965 | 0.997, 0.999, 0.999 | 44, 43, 42 | 22, 12, 14 |
| JSON | 0.968, 0.967, 0.870 | 1.000, 1.000, 0.911 | 43, 44, 237 | 13, 14, 183 |

Both generators lagged in the last JSON run, which makes it invalid. The freeze continued while the gateway was idle, so it never returned, and these figures include no trial.

**Wrong guess: alternating runs would do.** At 600 payments/s, 11 of 12 were invalid, and the machine's noise exceeded the effect: gRPC had 0.78, 0.94 and 0.90 ignoring health, and 0.85, 0.64 and 0.90 following it.

A stock grpc-go channel with `round_robin` and `healthCheckConfig` left a gateway under 3 s after a freeze of 30% began, returned about 32 s later, and had no error.

Each `Watch` stream used to wake every 250 ms. With 2,000 of them, an otherwise idle gateway used 9.4% of a core instead of 3.4%. Now one goroutine probes, and wakes the streams only at a change: 3.7% instead of 3.2%.

## Left

- **Nothing here ran on machines with steal time.** That path has only seeded tests, in which a host takes time only from a busy machine.
- A client with three gateways can find all three withdrawn: at most 4 in 680 subsets of 17. `bench` then still sends, but a stock gRPC channel fails its calls.

## The rules in full

| Rule | Value |
| --- | --- |
| Slow | For about 3 s, it has kept losing at least 10% of its time to steal time or stalls, and over twice as much as the region's median gateway. |
| How many | At most a quarter of the gateways that have clients, the slowest first. So a region needs four, and at least three remain. |
| Load | The others must need at most 80% of their CPU time afterwards. Above 90%, withdrawals end. |
| Duration | 30 s. That doubles, up to 8 minutes, whenever the gateway is slow again within 2 minutes. |
| Failures | The coordinator's leader decides. A withdrawal that it does not renew ends within 2 s. |
