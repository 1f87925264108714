# The deletion of a segment of the write-ahead log could go unnoticed

- **Found by** simulator seed 90287, one of about 5,600 in its series.
- **Symptom.** Files were deleted under all running replicas of `eu`. `eu-2` repaired `wal.000002` and `wal.000006`, and reported no pending repair. After a power loss 3 s later, it found `wal.000003` missing,
  and quarantined its disk. On two replicas of a group, the region would need a restore.
- **Cause.** The check of all files runs in the background once per second, and dropped a result if the segment had been recycled or had taken its first frame meanwhile. That is right for a block, but a deleted or
  truncated file stays so. In the seed, every check found the deletion, and every result was dropped. A history log whose prefix was deleted during the check had the same fault.
- **Reach.** `d572b19` has the same code. It was not reproduced on real processes: their segments have 16 MiB instead of 160 KiB, so the report would usually be only one second late.
- **Fix.** A deletion, replacement or truncation is reported if the same file is still in use (`FileRange.ConfirmsDamage`). It costs nothing.
- **Test.** `TestLostSegmentIsReportedAlthoughItIsRecycledDuringTheCheck` forces that order. It replaces an expected failure that depended on the seed, which now passes.
