# A discarded restore point with more regions blocked the next restore

- **Found by** a model that did not write the code, restoring from a backup that preceded an aborted addition, and then restoring again from a salvaged disk.
- **Symptom.** The second `restore` stopped, and asked for a `cluster.json` from after the addition, which it then rejected.
- **Cause.** `restorepoint.Open` compares a point with the limit of the earlier restores only after decoding it, and the decoding fails for a point with more regions than the configuration.
- **Fix.** It skips such a point if it precedes the region's last restore, which had fewer regions and so has discarded it. A later one is still an error.
- **Cost.** None.
- **Test.** `TestRestoreSkipsARestorePointWithMoreRegionsOnlyIfAnEarlierRestoreHasDiscardedIt`.
