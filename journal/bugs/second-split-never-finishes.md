# A region that lacked inherited history never finished its second split

**Found by** a model that did not write the code, with `escrowsim --split-shards --seed 500002`.

**Cause.** A replica counts as warming up while the sums for a lagging peer are incomplete, and a child that is warming up is not ready. Sums over a net change from before an earlier split wait for its
backfill. The other regions had split again by then, and exchange nothing with a region of another count. So the region stayed cut off for good.

**Fix.** Sums that wait for another region do not count as rebuilding. `TestRegionThatLacksInheritedHistorySplitsAgain` shows it.
