# Nodes that are no gateways kept routing clients to a dead gateway

**Found by** the independent check, whose rule was then limited to gateways, and again by a model that did not write the code. Such nodes gave a killed gateway a quarter of the routes for as long as it was down.

**Cause.** The coordinator's leader sent the weights only in reply to a gateway's report, and a node without weights takes all gateways as equal.

**Fix** (version 7). That leader adds the weights to its leader notices. From 32 nodes on those are too rare for the promised 3 s, so it also sends the weights when a gateway leaves or joins. The rule `route_omits_failed_gateway` covers all nodes again.

That rule then failed the first fix: with all gateways killed, no report arrived, and the last weights stayed. The leader now publishes weights of 0 after the reports' timeout, and the routes are empty.

**Test.** `TestNoNodeListsADeadGateway`, with 3 and 129 nodes.

**Cost.** One to two bytes per node and shard of the region in each of those notices, and in a large region one message per node at each such change.
