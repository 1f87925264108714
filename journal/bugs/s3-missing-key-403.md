# Without `s3:ListBucket`, a missing object counted as an outage

**Found** by a model that did not write the code, testing the archive with a mock of Amazon S3. The object was never repaired, and `restore` failed on a restore point that had never been written.

**Cause.** Amazon S3 answers 403 for a missing key unless the caller may list the bucket.

**Fix.** A node writes the empty object `probe` before its first upload. An object counts as missing if its read is denied both before and after a successful read of the probe, unless the
denial names AWS KMS. If the probe is denied too, the error names both permissions. This was tested only against mocks.

**Cost.** Three requests for a missing object, without the permission. A policy that denies single objects under the prefix makes them count as missing.

**Tests.** `TestDeniedReadOfAMissingKeyIsNoOutage`.

**Replaced.** This fix [lost data](denied-restore-point-loses-writes.md). A denial now always counts as an outage, `s3:ListBucket` is required, and that test is gone.
