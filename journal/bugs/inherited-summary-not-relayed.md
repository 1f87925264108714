# A net change from before a split is not relayed

**Found by** the author of the split, by reading. A model that did not write the code has reproduced it in the simulator.

**Cause.** A region relays a period that it has only as a net change by adding that to its sums. The totals of one from before its split include the other half's accounts, and cannot be divided. So it
sends nothing of that origin until it has the backfill.

**Fix.** [No shard splits with a net change](../split.md#no-summary-at-a-split). The command unlocks the regions while one has any, so that is relayed as usual. `TestNetChangeOfBeforeASplitIsRelayed` shows it.
