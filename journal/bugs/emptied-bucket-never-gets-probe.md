# Without `s3:ListBucket`, an emptied bucket was never repaired

- **Found by** a model that did not write the code, testing the archive.
- **Symptom.** A region's bucket lost all objects while its nodes ran. Nothing was repaired, the alarm said that the store is down, and the other region's history stayed on its disks for lack of a mirror.
- **Cause.** With such credentials a denied object counts as missing only while the object `probe` is readable. A node wrote that once.
- **Fix.** A node writes the probe again when its read is denied, at most every 10 s. A restore still writes nothing.
- **Cost.** One small write per node every 10 s while its credentials may read nothing.
- **Test.** `TestDeniedReadOfAMissingKeyIsNoOutage`.

**Replaced.** This fix [lost data](denied-restore-point-loses-writes.md). A denial now always counts as an outage, `s3:ListBucket` is required, and that test is gone.
