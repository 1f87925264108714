# A backup that overlapped a retirement or an addition had an outdated configuration

This covers backup-during-retirement-pays-twice and backup-during-addition-strands-rights.

- **Found by** a model that did not write the code, with a slow backup during `retire-region` and `add-region`.
- **Symptom.** After a restore of all regions from it, the replay executed a transfer with the retired prefix a second time. After an addition, the restore aborted a region that had rights.
- **Cause.** `backup` stored the configuration before its first read, and took its cut from the last.
- **Fix.** It fetches and stores the configuration after the cut, and takes a later cut if a region's lifecycle has changed. It fails if the regions, restores or shard count have.
  For earlier backups, and for an older `--config`, `restore` stops if a posting has the inherited ID of a region that is not retired, if a source's configuration has a retirement that it lacks, or if a cut counts an uncommitted region.
- **A gap in the first fix.** A backup of an earlier release whose inherited IDs all lay before a restore point passed these checks. A return to a backup now skips a restore point whose layout has a retirement
  that the configuration lacks, and replays the backup instead. Stopping at such a point would also reject a backup without inherited IDs, which restores correctly.
- **Cost.** One more fetch of the configuration per backup, which waits 2 s for a silent node.
- **Tests.** `TestBackupStoresARetirementThatEndsWhileItRuns`, `TestRestoreSkipsARestorePointFromAfterAnUnknownRetirement` and `TestRestoreRejectsAConfigurationFromBeforeTheBackupsRegions`.
