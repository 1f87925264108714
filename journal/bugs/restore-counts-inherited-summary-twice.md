# A restore counts a summary from before a split twice

**Found by** the author of the split, by reading. A model that did not write the code has reproduced it in the simulator.

**Cause.** A region that splits with an applied net change, before its backfill, has that net change in both halves. Its sums are by account, so each half takes its own. Its inflows, its payment count
and its digest of IDs cover the whole parent, and a restore puts them into the replacement of both halves. The rebuilt balances then differ from the net inflow, and the restore stops.

The command committed only while no shard lacked history, but a net change could arrive between that check and the region's split.

**Fix.** The command [locks every region](../split.md#no-summary-at-a-split) against net changes before its last check, so no shard splits with one. `TestRegionIsRestoredFromANetChangeOfBeforeASplit` shows it.

From version 7, [a decision owns each lock](aborted-retirement-commits.md), so neither an abort nor a second `split-shards` can remove one before the commit. `TestSplitIsNotCommittedAfterAnotherCommandHasRemovedItsLocks` shows that.

A restore removes its region's lock without a decision. After its fence, the deciding region rejects the commit, and if the commit came first, the restore fails, and its repeat finishes the split.
`TestCommitFailsAfterARestoreThatItHasNotSeen` and `TestRestoreFailsAfterACommitThatPrecedesItsFence` show both orders.

The restore itself still cannot use such a summary: counting the inherited totals in one half only [was rejected](../split.md#no-summary-at-a-split). The expected failure of that was removed,
since it sent the commit to the nodes without locks, which no command does at version 7.
