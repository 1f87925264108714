# A restore counts a summary from before a split twice

**Found by** the author of the split, by reading. A model that did not write the code has reproduced it in the simulator.

**Cause.** A region that splits with an applied net change, before its backfill, has that net change in both halves. Its sums are by account, so each half takes its own. Its inflows, its payment count
and its digest of IDs cover the whole parent, and a restore puts them into the replacement of both halves. The rebuilt balances then differ from the net inflow, and the restore stops.

**Open.** Giving the totals to the lower half alone is right only while neither half has finished its backfill, and leaves both digests with the other half's IDs, which no replay then completes.
The command commits only while no shard lacks history, so a net change has to arrive between that check and the region's split. `TestRegionIsRestoredFromANetChangeOfBeforeASplit` is expected to fail.
