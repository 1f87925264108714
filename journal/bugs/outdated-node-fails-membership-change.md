# A node that lagged by one membership version failed `cluster split-shards`

**Found by** a model that did not write the code, in the [independent check](../independent-check-topology.md), without any fault at that moment.

**Cause.** The command merges the configurations of all nodes, and sends the next membership to the region's first node. After the split it had version 4 from `us-4`, and sent
version 5, with the new leaders, to `us-1`, which reloaded version 4 only 300 ms later than its peers. The command took that rejection for a concurrent change, and exited with 1.
The split was complete, but its leaders were not spread. Every command that changes a membership had this race.

**Fix.** The rejection of a node that runs a version below the previous one is no answer, so the command asks the next node.

**Test.** `TestANodeThatLacksThePreviousMembershipRejectsNoChange`.
