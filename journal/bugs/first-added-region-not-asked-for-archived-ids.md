# A cluster's second region was not asked for archived IDs

**Found by** a model that did not write the code. After `add-region` in a cluster of one region, the retry of an archived ID got 503 throughout an outage of the first store.

**Cause.** A leader enabled lookups in other regions only at the start of its term, and the terms start before the added region is a member.

**Fix.** It enables them at the first tick with another member.

**Test.** `TestFirstAddedRegionAnswersForArchivedIDsWhileTheStoreIsDown`.

**Cost.** None.
