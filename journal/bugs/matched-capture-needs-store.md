# A capture with `match_any_region` needed the archive's store

- **Found by** a model that did not write the code, which captured archived open holds while the store was down.
- **Symptom.** 503 at every retry, although the same capture without the option was confirmed.
- **Cause.** The search for the hold failed on the archive miss of any prefix, even if it had found the region's own open hold in memory. The owners' lookup needed the archive too.
- **Fix.** If the store fails or is slow, the search uses the hold that it has found, or asks the owners. They answer the search of a follow-up with `FindHold`.
- **What failed.** The first version let the search ask other regions for archived postings, and repeated that until the deadline, since such a miss never counts as failing.
- **Cost.** While the store failed, a follow-up of holds that had crossed could take the later one. That was [a bug](capture-takes-voided-duplicate-in-store-outage.md), whose fix replaces this search.
- **Test.** `TestFollowUpOfAnArchivedOpenHoldNeedsNoStore`.
