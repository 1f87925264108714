# After an upgrade, no history was deleted until every early hold had been fetched

**Found by** a model that did not write the code, testing the fix of [store-outage-stops-expiry](store-outage-stops-expiry.md), which caused it. With 4,000 open holds that d572b19 had deleted,
and a store of 50 ms, the nodes deleted no segment for 170 s after the upgrade.

**Cause.** Deletion waited for the scan of the open holds, which fetches one at a time. That protects no hold whose segment is deleted already.

**Fix.** The first pass skips such holds, and deletion waits only for that pass and its image. Later passes fetch them, and ask for an image at their end, not after each hold. The script's first deletion now comes after 2 s.

**Second fix.** The first pass still fetched a deleted hold whose last extension was in the local history (found by a model that did not write the fix, with 4,000 such holds, as `extended-holds-stop-deletion`).
It now also skips an extended hold whose lookup by name needs the store.

**Cost.** The fetches start 2 s later.

**Tests.** `TestDeletionDoesNotWaitForHoldsThatAreDeletedAlready` and `TestDeletionDoesNotWaitForDeletedHoldsWithALocalExtension`.
