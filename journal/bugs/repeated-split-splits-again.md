# A repeated `split-shards` split again on the spares

**Found by** a model that did not write the code, by reading.

**Cause.** The regions finish a committed split without the command. Repeated after an interruption, it started another one if each region had any node without replicas, as the recommended spares are.
That cannot be undone, and puts two shards on nodes that were sized for one.

**Fix.** Without `--shards`, it needs as many idle nodes as nodes with shards. `TestRepeatedSplitDoesNotTakeSpareNodesForAnotherSplit` shows it.
