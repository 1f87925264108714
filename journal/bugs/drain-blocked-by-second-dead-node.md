# `cluster drain` moved nothing while a second node was dead

**Found by** a model that did not write the code, following the documents for a zone with several dead nodes.

**Cause.** Every step waited for an answer from all active nodes.

**Fix.** A drain leaves out the silent nodes, as targets, and the groups that have a replica on one. It still returns only once every group has three healthy replicas, and meanwhile
names the node to start or drain. A silent node without replicas no longer delays it. `replace` first waits for the new node, which the drain would otherwise leave out.

**Test.** `TestDrainMovesReplicasWhileASecondNodeIsDead`.
