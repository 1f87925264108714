# A stream of hints starved `batchGet`

**Found by** a model that did not write the code, testing hints. With 200 hints per second over the 300 accounts of a `batchGet`, 62 of 76 calls got `UNAVAILABLE`. d572b19 failed none.

**Cause.** The fix of [snapshot-has-live-freezes](snapshot-has-live-freezes.md) started over after any hint later than the cut, since a hint forgets the one that it replaced.

**Fix.** Each replica logs its shard's last 1,024 hints in memory, each with the one that it replaced, and derives an account's hints at the cut from that. It starts over only if the log lacks
a hint that the account's chain has after the cut. Returning the live hints would have brought the earlier bug back.

**Cost.** Up to about 200 KB per replica of a shard with hints.

**Tests.** `TestSnapshotHasTheHintsOfItsCut`.
