# One broken link cut a whole region off

**Found by** a model that did not write the code, dropping packets between network namespaces. With the link between two nodes of a region down, or one node
without a route to the other regions, reads timed out and other regions refused covered debits, for good and with no alarm.

**Cause.** Leadership needs only a Raft majority, but a leader needs a direct link to every other leader.

**Fix.** `core/relay` sits between the outbox and the transport. After 300 ms without an answer it probes the link, and then paths through one node of either
region, or one of each. Messages take the first path that answers, until a direct probe is answered. A node that receives a relayed message checks its own
direction, which covers one-way loss. After 5 s an alarm names the link. It needs cluster version 5.

A first version counted only direct messages as answers. Nodes then probed a leader that answers through its proxies, which exist to spare it packets.

**Not built.** Moving leadership: the handback restores the fault, and in a real partition no node would be eligible. Sending a copy of every envelope
through the proxies' path: that doubles the traffic to dead and one-way peers, and the two ends cannot tell when to stop.

**Cost.** Two map lookups per message. A flow without replies gets a probe and an answer about every 300 ms to 1 s. A dead or cut-off peer gets up to six
probes every 2 s. This was not measured on many machines.

**Tests.** `TestBrokenLinksOfOneNodeStopNoRegion`, `TestRelayIsReplacedWhenItsNodeStops` and `TestHealthyLinksUseNoRelay`. Every fourth seed of the simulator
ends with a link broken for 30 s, which catches the planted bug `no_relay_between_nodes`.
