# Clients that started together all avoided one gateway

**Found by** `TestLostGatewayDelaysOnlyItsRequests`, whose first gateway got no 100 requests in 24 s on a quiet 32-core machine. That run's logs were not kept.

**Cause.** A new client took the less loaded gateway of its pair, from a difference of 6 points. Clients that connect within one period of 200 ms all see the same loads, so a gateway that was 6 points above the others got none.
Nothing corrected that, since clients compare loads again only from 35%. With loads of 8, 2 and 2, 300 seeded clients chose 0, 137 and 163 times.

Such differences were likely just after a start. A node's first sample had no earlier counters, so it counted the machine's CPU time since its boot, and the smoothed load went 40, 24, 14, 9. Gateways whose periods
were out of phase thus differed by 5 to 16 points for almost a second. A pinned process ignores the machine's counters, which hid this in runs under `taskset`. With the pinning ignored for that sample, real gateways reported 40, 4 and 4
at the same time. The failure itself did not recur in 25 such starts on two cores, where the clients connected after most of the decay.

**Fix.** A new client leaves its ranking with the probability that evens out the two loads, as in later comparisons. A node reads its counters at its start.

**Tests.** `TestClientsThatStartTogetherUseEveryGateway`, `TestFirstUtilizationExcludesTheTimeBeforeTheStart`.
