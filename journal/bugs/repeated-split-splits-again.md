# A repeated `split-shards` split again on the spares

**Found by** a model that did not write the code, by reading.

**Cause.** The regions finish a committed split without the command. Repeated after an interruption, it started another one if each region had any node without replicas, as the recommended spares are.
That cannot be undone, and puts two shards on nodes that were sized for one.

**Fix.** Without `--shards`, it needs half as many idle nodes as nodes with shards. Requiring as many refused a
rehearsal in which the coordinator had moved a slow node's replica to an added one. With two shards on six nodes, three spares still suffice for another split. `TestRepeatedSplitDoesNotTakeSpareNodesForAnotherSplit` shows it.
