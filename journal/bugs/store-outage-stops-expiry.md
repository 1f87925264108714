# A store outage stopped the expiry of holds

**Superseded.** From cluster version 6, [open holds are in memory](../open-holds.md), and the waits, the status fields and their tests that this file describes are gone.

**Found by** a model that did not write the code, testing holds with an archive. A cluster with 300 open holds got an archive, and its store failed before they were due. They stayed open, and so did
a new hold of 1 s on another account, whose funds a debit then lacked. d572b19 has the bug too.

**Cause.** A replica kept in memory only the holds that were posted after the first seal, so the expiry of an earlier one needed the store. The search for due holds
also restarted at the earliest deadline each time, and gave up after 256 such holds.

**Fix.** From the first seal on, and after each start, a replica scans its open holds in the background, and retains those that it lacks (`lookup/retention_scan.go`). It reads them from the local history, or from the store if
that is deleted already. While due holds wait for the store, a second, cyclic search expires the retained ones behind them.

A hold that a replay has reopened is retained from its restatement on. That serves only its expiry, since a lookup by name also needs the earlier parts.

**Second fix.** A replica deletes no segment until the scan has visited every open hold, and an image has those that it added. The scan reads only the follow-ups that a lookup
probes, so their number no longer matters.

A hold can still be missing, and then no answer may depend on it. Only the archive has its account. So from a failed expiry until the holds that were due then have expired, every account of the shard
with a held amount in that region counts as affected (`shard/delayed_expiry.go`). Its debits are paid if they are covered, and otherwise wait. Reads of it and its holds in that region get a retryable error. The answer to a
barrier tells the other regions, which then refuse no debit of such an account. Below cluster version 5 the shard answers no barrier instead, so they refuse none at all.
From version 5, the link status makes them fail reads of that account and its holds too. On real processes, a cluster of d572b19 was upgraded with its store down: covered debits timed out in both regions, and the holds expired once it was back.
A capture looks its hold up by name, which another region can answer, and gets `hold_expired`.

**What remains.** Two kinds of hold expire only once the store is back. One was deleted by d572b19, and its store failed before the first scan: no replica has it then. The other was reopened by a replay without a
restatement, as below cluster version 5: the last release would take such a part in an image for the whole hold. Below cluster version 5, another region [shows it as open](overdue-hold-open-in-other-regions.md).

**Cost.** The earlier holds take the same memory as later ones. One map lookup per open hold after a start, and one more image after the first seal. While an expiry waits for the store, accounts whose own holds are not due cannot be read either.
The second fix caused [slow-expiries-block-reads](slow-expiries-block-reads.md) and [hold-scan-stops-deletion](hold-scan-stops-deletion.md).

**Tests.** `TestHoldFromBeforeTheArchiveExpiresWhileAllStoresAreDown`, `TestHoldsFromBeforeTheFirstSealAreRetained`, `TestHoldsThatWaitForTheStoreDelayNoOtherExpiry`, `TestRestatedHoldExpiresWhileTheStoreIsDown`,
`TestHoldsAreInTheImageBeforeTheirSegmentIsDeleted`, `TestEarlyHoldWithManyFollowUpsIsRetained`, `TestHoldThatCannotExpireCausesNoWrongAnswer` and `TestCaptureExpiresAHoldThatWaitsForTheStore`.
`TestHoldsThatTheLastReleaseDeletedExpireWhileTheStoreIsDown` and `TestHoldReopenedWithoutARestatementExpiresWhileTheStoreIsDown` are expected to fail.
