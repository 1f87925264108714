# The deletion of a history log without blocks was not noticed

- **Found by** a model that did not write the code, testing disks. `d572b19` has it too.
- **Symptom.** Empty logs were deleted under all replicas of a shard, and `cluster wait` succeeded. Later, a checkpoint wrote their first blocks to the unlinked files. A kill of all replicas within the next second
  stopped the shard for good.
- **Cause.** `Log.AppendRanges` listed nothing for an empty or wholly archived log, so the check of all files skipped it.
- **Fix.** Such a log lists an empty range as soon as its file exists, and is restored like any other.
- **Cost.** One more `stat` per second for each such log.
- **Test.** `TestDeletedLogWithoutBlocksIsReportedAndRestored`.
