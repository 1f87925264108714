# Covered debits were refused when one zone lost its route to the other regions

**Found by** a model that did not write the code. With 10 nodes per zone, listed zone by zone, 11 of 480 covered withdrawals got `rights_unavailable`.

**Cause.** Three searches took consecutive nodes of the list: that for a relay, that for a node that answers a status, and the UDP probes. They stayed in the failed zone for longer than the 1.5 s after which a region is unreachable.
The probes also took a healthy region for silent, which stopped the search for relays in it.

**Fix.** All three follow `config.Zones`, an order that alternates the zones. The first round of a relay search has one node of each of the next two zones. Each node starts at its own rank in its zone, so a zone's links spread over the others' nodes.

## A relay that dies

The tester suspected this from the timeouts, and the simulator confirmed it in three of six schedules. It did so only once the test charged two round trips of 250 ms for the new relay's connection.
A relay was given up after 0.8 to 1 s, and the next took 0.75 s to answer.

- Other relays are now probed as soon as an answer of the current one is 100 ms late.
- The answer that selects a relay counts as an answer of its region, since the other end may need longer to find its own path.

Either change alone passes the test. By the timeouts, the worst case needs both: the answer arrives 1.35 s after the last status, and the next status up to 0.25 s later.

**Tests.** `TestLossOfAZoneUplinkCausesNoRefusal` with 30 and 201 nodes, `TestLossOfARelayCausesNoRefusal`, `TestEachRoundOfPresenceProbesCoversTwoZones`, `TestZoneOrderStartsWithOneNodeOfEachZone`, and the simulator's fault `zone`.

**Cost.** While a relay's answer is late, a link sends up to five more probes every 200 ms.
