# A split did not reduce a replica's memory

**Found by** the author of the split, by reading. A model that did not write the code has reproduced it in the simulator.

**Cause.** Keys are dense per shard, and both halves continue the parent's. So each kept the rows of the other half's accounts.

**Fix.** A replica replaces those rows by [stubs](../split-memory.md), and counts only its own accounts. Each half still has the parent's history.

**Test.** `TestSplitHalvesTheAccountsOfAReplica` and `TestCompactionChangesNoOwnedAccountAndNoChain`.
