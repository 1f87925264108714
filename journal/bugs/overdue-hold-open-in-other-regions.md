# Other regions show a hold as open that its region cannot expire (open below version 5, and without a direct link)

**Found by** a model that did not write the fix of [store-outage-stops-expiry](store-outage-stops-expiry.md), reading it. While the expiry waited for the store, the other regions' `held` and `available` included the hold.

**Cause.** They answer from their copy, which has no expiry yet. That copy is correct, as in a partition: the funds are still held. But the hold is past its `expire_time`.

**Fix.** From cluster version 5, the link status says that the region's expiry fails. The other regions then fail reads of the shard's accounts with a held amount there, as they already did for reads of their holds.

**Cost.** No region can read those accounts until the store is back. Payments go on.

**Open.** Version 4 has no field for that state, and a region without a direct link gets no status. No fix was attempted for these. Failing every read of an overdue hold instead would stop reads in each partition,
and `held` has no deadline to compare.

**Tests.** `TestHoldThatCannotExpireCausesNoWrongAnswer`. `TestRegionWithoutTheLinkStatusShowsNoOverdueHold` is expected to fail.
