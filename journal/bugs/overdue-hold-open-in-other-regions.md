# Other regions show a hold as open that its region cannot expire

**Superseded.** From cluster version 6, [open holds are in memory](../open-holds.md), and the waits, the status fields and their tests that this file describes are gone.

**Found by** a model that did not write the fix of [store-outage-stops-expiry](store-outage-stops-expiry.md), reading it. While the expiry waited for the store, the other regions' `held` and `available` included the hold.

**Cause.** They answer from their copy, which has no expiry yet. That copy is correct, as in a partition: the funds are still held. But the hold is past its `expire_time`.

**Fix.** From cluster version 5, the link status says that the region's expiry fails. The other regions then fail reads of the shard's accounts with a held amount there, as they already did for reads of their holds.
Each also passes that state on, for a region without a direct link. A region in a partition gets neither, and keeps answering.

**Also fixed.** A `batchGet` in the hold's own region chose its cut before it waited for the expiry, and so still showed the held amount. It now waits first.

**Second fix.** The status said nothing until the store had failed a read, which takes 10 s if it is silent (reproduced as `overdue-hold-shown-with-silent-store`). It now also says that an expiry
waits for the store. A read of such an account in another region then waits for a barrier, as a refusal does: until it has the expiries of the holds that were due at its arrival, the store has failed, or
the hold's region is unreachable (`shard/peer_expiry.go`). No read of the script shows the hold now.

**Cost.** No region can read those accounts until the store is back. Payments go on. While expiries wait for a healthy store, those reads take a round trip between the regions, and up to two rounds of fetches.
A new leader of a shard with deleted history and open holds reports a delay in its first status, so reads within about 100 ms after that take the round trip too.

**Open.** Version 4 has no field for that state, and the wire does not change below version 5.

A region without a recent status answers from its copy, as it does for every other write of a region that it cannot hear. In one run with 2,500 archived holds, three regions and a slow or silent store, reads sent 0.7 s after
`expire_time` showed the hold only during faults of links, in the first 0.4 s after a heal, and 6 times while nodes were killed and restarted. None did without such a fault, or after the upgrade.

**Failed attempt.** Failing the reads whenever an expiry waited for the store made them fail for as long as archived holds came due beside a healthy store, like
[slow-expiries-block-reads](slow-expiries-block-reads.md). `TestRequestDoesNotWaitForHoldsThatComeDueAfterIt` shows that. Failing every read of an overdue hold would stop reads in each partition, and `held` has no deadline to compare.

**Attempt at version 4, not kept.** That version has one signal: a region of this release withholds its barrier answers while an expiry waits. So `deferUntilPeerExpiry` made every read of an account with a held amount in
another region wait for a barrier. The overdue hold then no longer showed in the simulator. But the reader cannot tell a healthy region from one with a failing store, so all such reads waited: 97 ms instead of 8 ms with healthy links
and stores, and 1.5 s instead of 6 ms during a partition. By the code, they also time out while the other region has no leader, and a leader of d572b19 still answers at once. Version 4 is the state during the
node-by-node upgrade, in which leaders change most, and the change was not run through one. It was dropped for that risk, not because it is impossible.

**Tests.** `TestHoldThatCannotExpireCausesNoWrongAnswer`, `TestReadsWhileAnExpiryWaitsForASlowStore` and `TestRegionWithoutTheLinkStatusShowsNoOverdueHold`. The last expects a failure at version 4.
