# A repeated restore drops what its first attempt had kept

- **Found by** a model that did not write the code, attacking the fixes of the restore.
- **Symptom.** Two scripts, in which a repeated restore lost 50 of 50 deposits on intact disks. The fix of `old-backup-wins-second-restore` had caused both.
  - `partial-install-discards-disks`: the first attempt had installed the disks of one group only.
  - `backup-after-fence-discards-disks`: another region was backed up between the attempts.
- **Cause.** Any source with the new identity counted as proof that the region had continued, and the old disks were then cut at the floor. But each shard keeps its tail above the floor, which is long if another shard's outage has stopped the cuts.
- **Fix.** The fence records the length that it kept of each shard's stream, and an earlier source is limited to exactly that. A backup counts as proof only if it has a later record. The floor remains the limit after a return to a backup's cut, which keeps nothing above it, and after a restore by an earlier release or more than eight restores ago.
  The same model then found `abandoned-restore-limits-later-ones`: the offsets of a first attempt that had lacked the disks, and was never installed, still limited the third. A restore now gives its own offsets to the earlier ones after which the region did not continue.
- **Cost.** One number per shard in `cluster.json` for each of a region's last eight restores.
- **Test.** `TestLaterRestoreKeepsWhatTheFirstKeptAboveItsFloor`, `TestAbandonedRestoreLimitsNoLaterOne`.
