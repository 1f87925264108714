# A second restore ignores the backup that fills a peer's gap

- **Found by** a model that did not write the code, attacking the fixes of the restore.
- **Symptom.** A region was lost again during the backfill. The second restore silently summarized 900 deposits that the first had taken from the same backup.
- **Cause.** The fix of `old-backup-wins-second-restore` dropped every earlier source at a gap, in case the first restore had replaced its records.
- **Fix.** The kept offsets in the fence end at a replacement, so they decide. Only a restore without them still excludes the source, with a warning.
- **Test.** `TestEarlierBackupFillsAGapUnlessARestoreHasReplacedIt`.
