# Open: probes for relays prolong an overload of the dev cluster's proxies

**Found by** a model that did not write the code. With two dev clusters of 12 nodes on one core, 3 of 100 starts did not converge in 90 s.

**Cause.** One `escrowdb dev` process forwards all traffic between regions, and gets the CPU share of one node. Once it falls behind, every link between the regions is silent, and every node probes for relays through the same process.

Two idle clusters, which together fill a core, shared it with 160 busy processes for 30 s. The table has the time from the end of those until a deposit was readable in the other region, for each cluster of one run, to within a few seconds.

| Build | Proxies | Recovery |
| --- | --- | --- |
| Unchanged | On the nodes' core | 30 s and 40 s |
| Without relays | On the nodes' core | 7 s and 10 s |
| Unchanged | On another core | Under 1 s |

So the probes prolong the overload only where the path between the regions is limited by its number of messages. Starved nodes alone sent up to three probes a second each, and relayed nothing. One-core nodes under a payment load were not tested.

**Failed attempts.** In the simulator, one queue carried all messages between three idle regions, at four times their usual rate, and nearly stopped for 10 s.

| Build | Time until the queue was empty |
| --- | --- |
| Unchanged | 25.3 s |
| The queue drops probes and relayed messages | 13.7 s |
| The first interval between probes follows the measured round trip, without its limit of 300 ms | 25.2 s |
| The interval doubles up to 16 s instead of 2 s | 22.7 s |

**Why it is open.** Neither attempt helps much. Both delay the relay for a link that stays broken after a heal, and a debit is refused for good after 1.5 s of silence.

**Mitigated.** No probe now goes through a relay into a region that echoes no [UDP probe](../heal-pacing.md#what-a-heal-costs-besides-its-bytes), and a refusal waits for 1.5 s from the first echo. The dev cluster was not measured again.

**Test.** `TestRelayProbesDoNotProlongTheOverloadOfASharedProxy` is expected to fail. After a stall of 5 s, its queue is empty after 8.6 s, against 6.7 s without probes, and 13 s before the mitigation. Over 23 seeds it took 8.3 to 8.6 s in 19, and 13 s in four. The test allows a tenth more than without probes, since a quarter was within that spread.

## With 30 nodes

`cluster add-region` on 25 nodes and 3 cores, under `bench --workload peak --rate 6000`, waited with "has no link to region us" until its timeout of 150 s, in two of two runs. In three others, its call to `escrowdb dev` timed out after 30 s.
Without the load it took 29 s. The other regions did not converge either, so the cause is not the addition.

`escrowdb dev` then had 2 GB, and 83,000 or 147,000 goroutines for UDP probes. They waited for the mutex of the network's context, which every new TCP connection needs too. One such process had not stopped two minutes after SIGTERM.

**Failed attempt.** With at most 32 datagrams in flight per proxy, and a context per proxy, the process had 0.5 GB and about 20,000 goroutines. But 7,000 to 12,000 of them were runnable, mostly for TCP connections, and the addition
timed out in both runs. So the nodes' reconnections alone keep the process behind. The commit is reverted.
