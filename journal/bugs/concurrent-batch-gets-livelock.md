# Concurrent `batchGet` requests for archived accounts never complete (open)

**Found by** a model that did not write the code, testing the archive. 32 clients each read 1,000 accounts with 960 bytes of archived metadata, from a healthy store of 50 ms, with the default timeout of 2 s.
All failed for 120 s. Eight clients complete, and so do all with a timeout of 60 s.

**Cause.** A snapshot's scan ends with its attempt. A retry profits only from the cache, from which the other requests evict its openings.

**Not attempted.** A snapshot cannot end early like a page. A retry has a new cut, so it cannot adopt the earlier scan, only its openings. A fix must keep those, which is a second cache with the same
problem at a higher load, or admit only as many scans as fit the cache, across all shards of a node. Both are new mechanisms, for a delay that has a workaround.

**Test.** `TestRetryOfASnapshotContinuesItsScan` is expected to fail.
