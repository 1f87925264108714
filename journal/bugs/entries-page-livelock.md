# Reads of archived history never ended

**Found** by a model that did not write the code, testing the archive, with no fault. In `entries-page-livelock` and `archived-entries-livelock`, a page of 1,000 large entries made
152,000 reads of the store and timed out. In `batch-get-archived-openings`, eight `batchGet` of 1,000 accounts all timed out at every retry. In `list-holds-slow-store`, so did the first page of
`ListHolds`, with a store of 20 ms latency.

**Cause.** Entries and snapshots started over after each miss, so they needed all their data in the cache at once, and readers evicted each other's. A snapshot also fetched one account at a time,
outside the budget. A page that took longer than its timeout gained nothing for the retry.

**Fix.** Entries and snapshots keep their results across misses, and a snapshot fetches 32 accounts at once, within the budget. Each paced read holds what its last attempt has read, and the pages
that it has missed, so it advances with a cache of any size. A page of entries, holds or the feed that has missed the cache ends after half its timeout.

A third of the simulator's runs with an archive now have a cache that is too small. That showed the same livelock in an audit at a past time, the backfill and the repair from another
region. Those now hold their data too, as do the replay and the load of the filter.

**Cost.** A waiting read holds up to 1 MiB of pages, and the records of one step. A page of archived entries may be short. A snapshot cannot end early, so with a slow
store it may need a longer timeout. A statement and a page of refunds [now can](concurrent-statements-livelock.md).

**Tests.** `TestConcurrentReadsCompleteWithACacheOfOnePage`, `TestPageOfEntriesEndsBeforeItsTimeout`, `TestPagesOfHoldsAndOfTheFeedEndBeforeTheirTimeout`.
