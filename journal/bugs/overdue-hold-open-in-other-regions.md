# Other regions show a hold as open that its region cannot expire (open below version 5, and until the store has failed a read)

**Found by** a model that did not write the fix of [store-outage-stops-expiry](store-outage-stops-expiry.md), reading it. While the expiry waited for the store, the other regions' `held` and `available` included the hold.

**Cause.** They answer from their copy, which has no expiry yet. That copy is correct, as in a partition: the funds are still held. But the hold is past its `expire_time`.

**Fix.** From cluster version 5, the link status says that the region's expiry fails. The other regions then fail reads of the shard's accounts with a held amount there, as they already did for reads of their holds.
Each also passes that state on, for a region without a direct link. A region in a partition gets neither, and keeps answering.

**Also fixed.** A `batchGet` in the hold's own region chose its cut before it waited for the expiry, and so still showed the held amount. It now waits first.

**Cost.** No region can read those accounts until the store is back. Payments go on.

**Open.** Version 4 has no field for that state, and the wire does not change below version 5. The status also says nothing until the store has failed a read, which takes 10 s if it is silent (reproduced as `overdue-hold-shown-with-silent-store`).

**Failed attempt.** Reporting every expiry that waits for the store made the other regions fail their reads for as long as archived holds came due beside a healthy store, like
[slow-expiries-block-reads](slow-expiries-block-reads.md). `TestRequestDoesNotWaitForHoldsThatComeDueAfterIt` shows that. Failing every read of an overdue hold would stop reads in each partition, and `held` has no deadline to compare.

**Tests.** `TestHoldThatCannotExpireCausesNoWrongAnswer`, `TestRegionWithoutTheLinkStatusShowsNoOverdueHold` and `TestReadsWhileAnExpiryWaitsForASlowStore`. The last two expect a failure for the open cases.
