# A split does not halve a replica's memory

**Found by** the author of the split, by reading. A model that did not write the code has reproduced it in the simulator.

**Cause.** Keys are dense per shard, and both halves continue the parent's. So each keeps the rows of the other half's accounts, and its history, which a backup then copies once for each half.

**Open.** Dropping the rows needs a sparse table. `TestSplitHalvesTheAccountsOfAReplica` is expected to fail.
