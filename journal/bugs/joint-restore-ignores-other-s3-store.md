# A restore took the S3 bucket of another tenant for an empty store

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** Each region had its own S3 tenant under one URL. `restore us eu --on-nodes` exited with 0, and kept none of the about 3,150 deposits that only the restore points of `us` had.
- **Cause.** The nodes of `eu` built all shards, and took `NoSuchKey` for an empty slot. The [check of the store](restore-ignores-unmounted-store.md) covered only directories.
- **Fix.** An object is missing only if the bucket has the region's `probe`, or lists any object below its prefix. Otherwise the restore stops before the fence. A node now writes the probe once it is ready, and not only before its first upload.
- **Cost.** A bucket to which only an earlier release had access, and uploaded nothing, needs an empty object `probe`, or `--full-history`. An outdated copy of the right bucket passes the check.
- **Tests.** `TestBucketPassesTheCheckOnlyWithAnObjectBelowItsPrefix` and `TestJointRestoreOnNodesThatReadOnlyTheirOwnStore`, both against mocks.
