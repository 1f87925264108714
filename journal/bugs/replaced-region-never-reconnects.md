# A region whose nodes were all replaced during a partition stayed cut off

**Found by** a model that did not write the code. After the heal, the other regions rejected the new nodes' certificates and dialed only removed nodes, and `cluster wait` called every region healthy.

**Cause.** A region's membership reached the others only over the nodes' connections, and a node accepts none from an unknown peer.

**Fix.** A command that removes a node also sends the committed membership to the other regions that answer it, and `cluster wait` sends any that a node lacks. The call has the header `relays-memberships`.
Without that, a node still rejects another region's membership, which might be uncommitted. Accepting a configuration from an unknown certificate was rejected, since it would admit removed nodes.

If the operator reaches the other region neither then nor later, the regions stay apart. A node of the previous release rejects the call, and the command warns.

**Tests.** `TestRemovalOfANodeReachesACutOffRegion` and `TestMembershipOfAnotherRegionIsAcceptedOnlyIfRelayed`.

**Cost.** Those commands read each node's configuration once more. `cluster wait` takes one more call timeout while a node is silent.
