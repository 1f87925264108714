# A full directory store truncated all restore points

**Found** by a model that did not write the code, testing the archive. While the store was full, both bodies became empty files, and a later restore kept 1,400 of 2,800 deposits.

**Cause.** `blob.Bucket.Upload` closes its writer after a failed copy, which renames the partial file over the object. Also, each replica overwrote its only restore point, object by
object, so any failure that lets the first object through destroyed one restore point after another.

**Fix.** A failed write is cancelled before it is closed. From cluster version 5, each replica has two positions. It reads both headers, which now end with a sequence number, and
replaces the older restore point.

**Cost.** The store holds up to six restore points per shard instead of three, and a restore reads six headers.

**Tests.** `TestFailedWriteKeepsThePreviousObject`, `TestFailedRestorePointsLeaveOneIntact`.
