# A lagging region never catches up while the sender's archive cache evicts

- **Found by** the simulator: seed 265 at commit cc3270a, which has archive caches of 413 KB.
- **Symptom.** One region's copy of another's stream stopped for good, without an alarm, so the regions did not converge. Nothing was lost.
- **Cause.** The next batch spanned several archived segments, which are fetched one after another. The sender repeats the whole read after each miss, and the
  later segments evicted the first. Backfill had a working set against that, but the live stream had none. Neither had the tail of a net change, its sums, or the copy of a backlog's start.
  A cache of the default size needs other readers to evict that fast, which was not shown on real processes.
- **Fix.** Those four reads run with a working set.
- **Cost.** While a read waits for the store, it holds what its last attempt has read, at most about one window of 4 MiB per peer and origin.
- **Tests.** `TestLaggingRegionCatchesUpWhileTheCacheEvictsEveryPage` and `TestBacklogStartIsRetainedWhileTheCacheEvictsEveryPage`. The tail shares its code with the live stream, and has no test of its own.
