# After a split, a shard whose uploads fall behind has no restore point

- **Found by** `TestRestoreAfterASplitNeedsTheRestorePointsOfAllShards` with `-restore-seeds 40`. In seed 37, the store took history more slowly than the load wrote it, and only the two children had a restore point.
- **Cause.** While its uploads fall behind, a replica writes the next restore point only once the segments have passed its last one. A split makes that one unusable, but the parents still waited for it.
- **Effect.** The restore ignored all restore points, and rebuilt the whole history from the other regions. The same test shows that this is consistent. Writes that only the store had would have needed the replay.
- **Fix.** The restore point that a split requests does not wait for the segments. Resetting only that position still failed the test below.
- **Test.** `TestSplitWritesRestorePointsWhileUploadsFallBehind`.
