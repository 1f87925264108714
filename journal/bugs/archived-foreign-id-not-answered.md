# Other regions did not answer for archived payments of an unreachable owner

**Found** by a model that did not write the code, testing the archive. Retries and lookups of a payment with a plain ID got 503, although the region had it.

**Cause.** The filter omitted other regions' payments, to save space. Also, a lookup that missed the cache went to the owner even if that was unreachable.

**Fix.** New segments list those keys in the filter, and the lookup waits for the archive while the owner is unreachable. A rebuild of a segment tries both rules.

**Cost.** The filter grows by 4.5 bytes for each ID of any region that is not time-ordered, and the store by 12. Segments that an earlier release has uploaded still lack those keys, so their payments
need the owner.

**Tests.** `TestArchivedPaymentsOfAnUnreachableRegionAreAnswered`.
