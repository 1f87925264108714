# A restore of all regions reuses the identity of a restore that it discards (open with 16 regions)

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** Two scripts, in which a backup is taken, a region is restored, and all regions then return to the backup.
  - `lost-token-accepted-after-older-backup`: a read with the token of a lost deposit succeeded without it, and so did an old page token.
  - `fenced-disk-rejoins-after-older-backup`: an old disk started, and as a witness made the others quarantine their restored disks.
- **Cause.** The backup's configuration lacks the later restore, so the new one got the same version, count and nearly the same token shift.
- **Fix.** A restore without a peer starts a new history. Its configuration version jumps to the time in Unix milliseconds, which is also its history ID, and merges order restores by version.
  That fences disks and messages with no new field. Page tokens and cursors carry the ID, a consistency token has it as a last component, and `restore_count` includes it.
  - A larger token shift cannot work: one backup can be restored twice within seconds, and 64 bits hold only 128 margins. A random shift fails with a probability of the backup's age over 2.3 years.
  - The SDK merges tokens by their maximum, which gives an old component the new ID. One from a history with more restores lies years ahead, and is rejected for that. Such a client gets `ErrRestored` until it is created again.
- **Open.** With 16 regions a token has no room for the ID, so only that last check applies. `TestTokenOfADiscardedHistoryIsLostWithManyRegions` is expected to fail there.
- **Cost.** Cluster version 5, which a restore now raises. After such a restore a consistency token is 11 characters longer, and each one in a request is decoded once more.
- **Test.** `TestReturnToABackupFromBeforeARestoreFencesItsDisksAndTokens`, `TestRestoreFromAnOlderConfigurationSupersedesTheDiscardedHistory`, `TestTokensOfSurvivingWritesStayValidAcrossHistories`, `TestTokensOfADiscardedHistoryWithTheSameRestoreCountAreRejected`.
