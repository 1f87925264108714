# A healed region did not catch up while a store was down

**Found** by a model that did not write the code, testing the archive. `heal-needs-archive-store` has one store for all regions, and `lagging-region-needs-origin-store` one each, of which only the
origin's is down. The region applied nothing for the whole outage, and refused covered debits.

**Cause.** The sums of a backlog are kept ready, but sending them reads the stream at the peer's offset, which was archived. The sender repeated that read without end, and the receiver stayed
subscribed to it, although a third region had the records.

**Fix.** Every replica keeps the start of a cut-off peer's backlog in memory when that passes the horizon, so the ready sums need no store. From cluster version 5, a sender whose store is down
also names, in its status, the origins whose stream or backfill it cannot read, and the receiver subscribes to another region.

A timeout on the receiver's side was rejected: it cannot tell a missing store from a long summation, whose work a change of source would discard.

**Cost.** Up to 2.1 MiB of memory per replica, origin and cut-off peer. If every store is down, the backfill still waits. So does a catch-up whose sender has restarted during the outage, or whose backlog is
an import, which has no sums.

**Tests.** `TestHealConvergesWhileAllStoresAreDown`, `TestLaggingRegionCatchesUpFromAnotherWhileTheStoreOfTheOriginIsDown`.
