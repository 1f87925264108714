# A flipped bit in the manifest of a backup was not detected

- **Found by** a model that did not write the code, testing backups.
- **Symptom.** With a lowered timestamp in `cut`, a restore of all regions succeeded and dropped confirmed writes that the backup had. `d572b19` does that too.
  With a raised one, `backup --verify` succeeded and kept it, `restore` reported every write until 1,000 s in the future, and new writes were dated that far ahead.
- **Cause.** The streams have running checksums, but nothing checked the other fields of `manifest.json`.
- **Fix.** The manifest of a backup or salvaged archive has a CRC-32, and every command stops at a mismatch. Earlier releases ignore the field, and drop it when they extend the backup, so it needs no cluster version.
- **Second fix.** A manifest that an earlier release wrote last has no checksum, and the next backup added one to the damaged value. The cut is now compared with the markers in the streams: it must be the merge of those that it covers, one of which has its number.
  A restore of all regions always checks that, and `backup` if the manifest has no checksum.
- **Limit.** In a cut that merges two regions' markers, a flip that yields exactly the timestamp of an older marker passes. That is a consistent snapshot, and the same bytes as after an interrupted backup. It needs two markers whose nanoseconds differ in one digit.
- **Cost.** None if the cut is the last marker of a region, as after an ordinary backup. After an interrupted backup, or one of a lagging region, the check reads the backup once.
- **Tests.** `TestFlippedBitChangesNoFieldOfAManifest` and `TestFlippedBitInTheCutOfAManifestWithoutChecksumIsDetected`, which replaces the expected failure.
