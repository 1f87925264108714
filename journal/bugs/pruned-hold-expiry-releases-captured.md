# The expiry of a pruned hold with an adjustment stopped the shard

**Found** by a model that did not write the code, testing this release's fixes. A hold had an adjustment with a new timeout, and over 64 KiB of archived
captures. Its expiry tried to release money that had been captured, and the nodes stopped. No release has the bug.

**Cause.** The [pruning](k19-silent-store-blocks-retries.md) kept what a search from the hold reads. An expiry searches from the posting with the deadline, took a pruned capture for absent, and so ended at an
earlier one.

**Fix.** A follow-up that precedes the last retained one and is not retained is looked up in the archive, so a search is right from any base. The pruning also keeps what the search from the deadline reads, so
an expiry still needs no store.

**Cost.** None.

**Tests.** `TestPrunedHoldHasItsLastFollowUpFromEveryBase`.
