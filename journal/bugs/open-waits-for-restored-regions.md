# `open` waits for every region that was ever restored

- **Found by** the model that wrote the fix of [advance-never-repaid](advance-never-repaid.md), which causes it. A model that did not write the code showed it on real processes, as `open-blocked-by-old-restore`; `d572b19` opens at once.
- **Symptom.** A restored region cannot be opened while a shard of another region, which was restored at any earlier time and is not fenced, has no leader or cannot be reached.
- **Cause.** Only that region's leaders report its unpaid advances, whose money the opened region could spend a second time.
- **Open.** The first fix skipped a region that did not answer, and money was spent twice. An override would do the same. The restore itself needs that region or `--fence`, so only an outage after the restore causes the wait.
  Skipping a region with an older restore is unsafe too, since it may have been replayed while this one was closed. The configuration does not record when a region was opened.
- **Test.** `TestOpeningWaitsForAnOpenRestoredRegionThatDoesNotAnswer` requires the wait, and has its absence as an expected failure.
