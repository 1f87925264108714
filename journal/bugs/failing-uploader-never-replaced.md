# One follower whose uploads failed stopped the archiving on all replicas

**Found** by a model that did not write the code, testing the archive. With a rejected access key on the uploader, all three nodes kept 9.6 MiB for a `--local-history` of 512 KiB.

**Cause.** The follower answered every request while its upload failed, and any answer kept the leader from asking another.

**Fix.** A follower whose attempts have all failed for a second no longer answers.

**Cost.** During an outage of the store, both followers try the same segment. The one that loses deletes its objects.

**Tests.** `TestOneNodeWithoutTheStoreNeitherLosesHistoryNorStopsArchiving`.
