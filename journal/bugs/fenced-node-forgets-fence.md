# A node that exited as fenced served again after a restart in a partition

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** After `restore us --fence eu`, the nodes of `eu` returned, learned of the fence from a peer, and exited. Started again while cut off, they confirmed a deposit, which the restore of `eu` discarded.
- **Cause.** Only a poll every 250 ms writes a new configuration to `cluster.json`, and the process exited before it.
- **Fix.** A node that exits because of its disk's identity first stores its configuration.
- **Limit.** A node that the restored configuration does not list, because its cut-off region added it, cannot adopt or store that configuration. Like any node that has not heard of its fence,
  it [can confirm writes that need a replay](k04-unreplicated-writes-need-replay.md), but only with a majority of such nodes.
- **Test.** `TestFencedNodeStoresItsFenceBeforeItExits`, which also restores the region from those nodes.
