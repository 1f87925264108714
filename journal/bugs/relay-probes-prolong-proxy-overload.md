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

**Why it is open.** A longer interval between probes, or none through a hop that is silent itself, would reduce them. Either delays the relay for a link that stays broken after a heal, and a debit is refused for good after 1.5 s of silence.
That risks a wrong answer on a real network to shorten an outage of an emulated one, so neither was built.

**Test.** None: the simulator's links have no limit on messages, and a timed test would have to starve its own machine.
