# A later page of `ListHolds` omitted a hold while the store was down

**Found** by a model that did not write the code, testing the archive. The hold was open at the first page, and its later capture was archived.

**Cause.** The scan undoes the postings that arrived after its first page. It took the capture from another region, whose copy has no order of arrival, and so counted as older.

**Fix.** A scan of holds takes no posting from another region.

**Cost.** While the store is down, a page that needs an archived capture gets a retryable error.

**Tests.** `TestLaterPageOfHoldsTakesNoStateFromAnotherRegion`.
