# A flipped bit in the manifest of a backup was not detected

- **Found by** a model that did not write the code, testing backups.
- **Symptom.** With a lowered timestamp in `cut`, a restore of all regions succeeded and dropped confirmed writes that the backup had. `d572b19` does that too.
  With a raised one, `backup --verify` succeeded and kept it, `restore` reported every write until 1,000 s in the future, and new writes were dated that far ahead.
- **Cause.** The streams have running checksums, but nothing checked the other fields of `manifest.json`.
- **Fix.** The manifest of a backup or salvaged archive has a CRC-32, and every command stops at a mismatch. Earlier releases ignore the field, and drop it when they extend the backup, so it needs no cluster version.
- **Still open.** A manifest that an earlier release wrote last has no checksum, and the next backup into its directory keeps a raised timestamp. Rejecting such manifests would make released backups unreadable.
- **Tests.** `TestFlippedBitChangesNoFieldOfAManifest`. The remainder is an expected failure in `TestManifestOfAnEarlierReleaseNeedsNoChecksum`.
