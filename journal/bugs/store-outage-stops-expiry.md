# A store outage stopped the expiry of holds

**Found by** a model that did not write the code, testing holds with an archive. A cluster with 300 open holds got an archive, and its store failed before they were due. They stayed open, and so did
a new hold of 1 s on another account, whose funds a debit then lacked. d572b19 has the bug too.

**Cause.** A replica kept in memory only the holds that were posted after the first seal, so the expiry of an earlier one needed the store. The search for due holds
also restarted at the earliest deadline each time, and gave up after 256 such holds.

**Fix.** From the first seal on, and after each start, a replica scans its open holds in the background, and retains those that it lacks (`lookup/retention_scan.go`). It reads them from the local history, or from the store if
that is deleted already. While due holds wait for the store, a second, cyclic search expires the retained ones behind them.

**What remains.** A hold that a restore has changed, or that had 1,024 follow-ups before the scan, is not retained. Nor is a deleted one whose store fails before the scan has reached it. Each expires once the store
is back, and delays no other. Reads show it as open until then.

**Cost.** The earlier holds take the same memory as later ones. One map lookup per open hold after a start.

**Tests.** `TestHoldFromBeforeTheArchiveExpiresWhileAllStoresAreDown`, `TestHoldsFromBeforeTheFirstSealAreRetained` and `TestHoldsThatWaitForTheStoreDelayNoOtherExpiry`.
