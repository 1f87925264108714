# A backup directory is extended with another history

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** Three scripts, in which `backup --verify` succeeded.
  - `backup-mixes-records-and-summary`: the directory had the real records of a period that a restore had summarized. Every node that was restored from it exited.
  - `backup-of-other-region-misses-fork`: it had a discarded stream that was longer than the restored one, and got no later write of that region.
  - `backup-of-lagging-region-rewinds-cut`: a backup of a lagging region moved its snapshot backwards.
- **Cause.** A length and a running hash stood in for the identity of a history, and a replacement has both of the records that it replaces. The new cut overwrote the old one.
- **Fix.** After a restore of an origin, the next backup compares that origin's streams byte for byte before it extends them, and fails if a restore happens meanwhile. The new cut is merged with the old one; the union of two consistent cuts is consistent. Tying a directory to one region, or refusing it after any restore, would have stopped backups that are correct.
- **Cost.** The first backup after a restore reads the restored region's history again.
- **Test.** `TestBackupDirectoryFollowsOneHistory`, `TestCompareStreamFindsADifferenceUnderEqualHashes`.
