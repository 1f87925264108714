# Concurrent `batchGet` requests for archived accounts never complete (open)

**Found by** a model that did not write the code, testing the archive. 32 clients each read 1,000 accounts with 960 bytes of archived metadata, from a healthy store of 50 ms, with the default timeout of 2 s.
All failed for 120 s. Eight clients complete, and so do all with a timeout of 60 s.

**Cause.** A snapshot's scan ends with its attempt. A retry profits only from the cache, from which the other requests evict its openings.

**Not attempted,** for lack of time. A snapshot cannot end early like a page. A fix must keep the openings for the retry, or admit only as many scans as fit the cache.

**Test.** `TestRetryOfASnapshotContinuesItsScan` is expected to fail.
