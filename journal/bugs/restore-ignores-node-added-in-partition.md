# A restore never reads the disk of a node that the cut-off region added

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** After `cluster replace` in a partition, `restore --on-nodes` waited for the removed node, never called the new one, and lost the deposit on its disk.
- **Cause.** The restore took the membership from the peers, and only credentials from the nodes.
- **Fix.** It merges the configuration of every worker before it lists the nodes, and repeats that until nothing changes. So it also keeps the other settings of the cut-off side. A dev cluster merges its nodes' files.
- **Test.** `TestRestoreOnNodesUsesANodeThatOnlyItsRegionKnows`.
