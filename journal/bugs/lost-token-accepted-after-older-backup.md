# A restore of all regions reuses the identity of a restore that it discards

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** Two scripts, in which a backup is taken, a region is restored, and all regions then return to the backup.
  - `lost-token-accepted-after-older-backup`: a read with the token of a lost deposit succeeded without it, and so did an old page token.
  - `fenced-disk-rejoins-after-older-backup`: an old disk started, and as a witness made the others quarantine their restored disks.
- **Cause.** The backup's configuration lacks the later restore, so the new one got the same version, count and nearly the same token shift.
- **Fix.** A restore without a peer starts a new history. Its configuration version jumps to the time in Unix milliseconds, which is also its history ID, and merges order restores by version.
  That fences disks and messages with no new field. Page tokens and cursors carry the ID, a consistency token has it as a last component, and `restore_count` includes it.
  - A larger token shift cannot work: one backup can be restored twice within seconds, and 64 bits hold only 128 margins. A random shift fails with a probability of the backup's age over 2.3 years.
  - The SDK merges tokens by their maximum, which gives an old component the new ID. One from a history with more restores lies years ahead, and is rejected for that. Such a client gets `ErrRestored` until it is created again.
- **With 16 regions** a token has no room for the ID, and released SDKs reject a longer one. The lowest bytes of its 16 components are then the ID and its hash. Each component is rounded up to its byte, which commutes with the maximum.
  The first attempt made reads in an idle cluster time out in the simulator: the cut ended exactly at the write, below its rounded token, and the next two came after a second each. The coordinator now plans a cut that covers the rounding.
- **Cost.** Cluster version 5, which a restore now raises. After such a restore a consistency token is 11 characters longer, or 180 long with 16 regions, and each one in a request is decoded once more.
  With 16 regions, a later restore can report a surviving write from the last 255 ns before its lost period.
- **Test.** `TestReturnToABackupFromBeforeARestoreFencesItsDisksAndTokens`, `TestRestoreFromAnOlderConfigurationSupersedesTheDiscardedHistory`, `TestTokensOfSurvivingWritesStayValidAcrossHistories`, `TestTokensOfADiscardedHistoryWithTheSameRestoreCountAreRejected`.
  For 16 regions: `TestLostTokenIsReportedWithTheMostRegions`, `TestTokenOfADiscardedHistoryIsLostWithManyRegions` and `TestEmbeddedHistoryIDSurvivesAMergeOfComponents`.
