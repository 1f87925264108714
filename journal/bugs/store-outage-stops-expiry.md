# A store outage stopped the expiry of holds

**Found by** a model that did not write the code, testing holds with an archive. A cluster with 300 open holds got an archive, and its store failed before they were due. They stayed open, and so did
a new hold of 1 s on another account, whose funds a debit then lacked. d572b19 has the bug too.

**Cause.** A replica kept in memory only the holds that were posted after the first seal, so the expiry of an earlier one needed the store. The search for due holds
also restarted at the earliest deadline each time, and gave up after 256 such holds.

**Fix.** From the first seal on, and after each start, a replica scans its open holds in the background, and retains those that it lacks (`lookup/retention_scan.go`). It reads them from the local history, or from the store if
that is deleted already. While due holds wait for the store, a second, cyclic search expires the retained ones behind them.

A hold that a replay has reopened is retained from its restatement on. That serves only its expiry, since a lookup by name also needs the earlier parts.

**What remains.** A deleted hold whose store fails before the scan has reached it is not retained. Nor is one that had 1,024 follow-ups before the scan, or that a replay has reopened without a
restatement, as below cluster version 5: the last release would take such a part in an image for the whole hold. Each expires once the store
is back, and delays no other. Reads show it as open until then.

**Cost.** The earlier holds take the same memory as later ones. One map lookup per open hold after a start.

**Tests.** `TestHoldFromBeforeTheArchiveExpiresWhileAllStoresAreDown`, `TestHoldsFromBeforeTheFirstSealAreRetained`, `TestHoldsThatWaitForTheStoreDelayNoOtherExpiry` and
`TestRestatedHoldExpiresWhileTheStoreIsDown`. `TestHoldsThatTheScanHasNotReachedExpireWhileTheStoreIsDown` is expected to fail.
