# An audit and a lookup for another region never complete with a small cache

- **Found by** a model that did not write the code, listing the readers of the archive that have no working set. The simulator reproduces both with minimal caches. Neither was shown on real processes, whose cache is far larger.
- **Symptom.** An audit whose arrivals were deleted before it had scanned them timed out after 30 s. So did another region's lookup of an ID in a period of several segments.
- **Cause.** Each repeats all its reads after a miss, and the later pages evicted the first.
- **Fix.** Both keep a working set, as in `catch-up-stalls-on-cache-eviction`. The builder of a segment needs none: a seal covers only applied records, so its arrivals never refer to an earlier segment, and it stops once its own is deleted.
- **Tests.** `TestAuditThatTheDeletionOvertakesDoesNotRefetchEvictedPages` and `TestLookupForAnotherRegionCompletesWhileTheCacheEvictsEveryPage`.
