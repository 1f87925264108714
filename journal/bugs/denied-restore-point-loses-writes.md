# `restore` took a denied restore point for a missing one

- **Found by** a model that did not write the code, with a mock of Amazon S3 that denied the shards' objects but not `probe`.
- **Symptom.** `restore` exited with 0, fenced the old disks, and had none of 5,000 deposits, of which the restore points had about 4,700.
- **Cause.** The fix of [s3-missing-key-403](s3-missing-key-403.md) counted every denied object as missing while the probe was readable.
- **Fix.** Only `NoSuchKey`, or `ENOENT` below an existing root, means missing. A denial is an outage, and its error names both permissions. The rule is in `Bucket.convertReadError`, which every read passes.
- **Rejected.** Reading a key that cannot exist after a denial tells whether the credentials have `s3:ListBucket`. If they lack it, a denied object and a missing one still look the same, so both answers lead to the same error.
  A conditional upload would prove an absence, but creates the object, and a restore must not write to the store.
- **Cost.** `s3:ListBucket` is now required. Without it, nodes upload no restore point or mirror, keep their history on disk with an alarm, and `restore` stops. This was tested only against mocks.
- **Test.** `TestDeniedObjectNeverCountsAsMissing`, which replaces `TestDeniedReadOfAMissingKeyIsNoOutage`.

## Every caller that acts on a missing object

| Caller | For a missing object | For any other error |
| --- | --- | --- |
| `restorepoint.Open`, `findRestorePoint` | Skips that restore point, once `CheckPrefix` has recognized the store | `restore` stops. `salvage` reports it, and omits nothing for that restore point. |
| `Cache.ReadSection` of a restore | Rebuilds it in memory from its parity | Stops |
| `restorePointWriter.updateTarget` | Selects that position for the next upload | Reads it again later |
| `Cache.ObserveRead`, `archive.Repair` | Rewrites it from its parity or from another region | The same if other objects are readable. The content is verified, and equals the original. |
| `Repair.failOnObject` | Names it as the blocker of a repair | The repair fails, and is repeated |
| `Upload.compareObject` | Writes it in the rebuild of a segment | Reads it again later |
| `Worker.checkOwnUpload`, `Planner.continueChecks` | Uploads the segment again, or raises an alarm | Reads it again later |
| `mirrorCalls.serveCall`, `readStoredPart` | Reports the part as not stored, so its region sends it again | The same if an unused name is missing, and otherwise no answer. Neither lets a replica delete history. |
| The mirror's copier | Starts a repair of the source object | Reads it again later |
| `Bucket.DeleteObject` | Counts it as deleted | Returns the error |
