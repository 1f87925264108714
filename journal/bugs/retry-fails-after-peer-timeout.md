# A retry got 503 during an outage of the store, although other regions were up

**Found** by a model that did not write the code, in the independent check on overloaded cores: one of about 60 retries of archived IDs. That run was not
traced. A traced run with slow stores had the same error, always after calls to the other regions had timed out.

**Cause.** A call to another region ends after a second, and all requests that waited for it then failed, whatever time they had left. Also, a lookup in a slow store that had asked another region
ignored the store's answer until that call had ended.

**Fix.** After a timeout, the requests ask again until their own deadline. A lookup continues with whichever answer comes first.

**Cost.** With slow stores in all regions, such a request gets 504 at its deadline instead of 503.

**Tests.** `TestLookupWaitsForAnotherRegionWithASlowStore`, `TestLookupInASlowStoreDoesNotWaitForAnotherRegion`.
