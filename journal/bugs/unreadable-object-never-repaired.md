# An archived object whose reads keep failing is never repaired

**Found by** a model that did not write the code, testing the archive. A mock store answered 500 to every read of one object. The region's feed timed out for 90 s, and the alarm said only that the store is down.
With 404 instead, the object was repaired. d572b19 has the bug too. By reading, EIO from a directory store has the same effect.

**Cause.** `archive.IsDamage` accepts only a bad checksum and a missing object. Any other error counts as an outage, so no repair starts, and one that has started ends.

**Fix.** Any failed read that follows a successful one starts a repair too. That reads the rest of the parity group, and then the object again. Only if the others succeed and the object fails again does it rewrite that,
with the same bytes. `IsDamage` is unchanged, so restore points, uploads and the mirror take no such error for a loss. The script's feed now completes after one repair.

**Cost.** An outage queues a repair, whose reads fail until the store is back.

**Second fix.** The object was repaired only from its parity, so not while another of its group was damaged or unreadable. The repair now takes it from another region then. To rule out an outage, it first needs an answer of the
store for another object, for which it tries one of each section. Such a repair starts no rebuild from the local history, which would wait for the unreadable object without end.
See also [unreadable-objects-block-repairs](unreadable-objects-block-repairs.md).

**Third fix.** If those reads failed too, as for a whole unreadable segment, the repair took that for an outage. It now also tries an object of the shard's first and last segment, and queues the unreadable object that has blocked it.
Repairing regardless would fetch objects from other regions throughout every outage. An answer of "not found" for an unused name proves nothing, since a store whose decryption is denied gives it too.
This costs up to two more failed reads per repair attempt during an outage. A one-region cluster has no other source than the parity; see [k15](k15-lost-segment-not-repaired.md).
The change was reverted once, since a test of the mirror stalled with it. That test passed with it again, in 96 schedules, once a follower sent the parts that its leader had skipped.

**Tests.** `TestObjectWhoseReadsKeepFailingIsRepaired`, `TestUnreadableObjectIsRepairedWithoutItsParity`, `TestRepairDuringAnOutageAsksNoPeer` and `TestUnreadableSegmentIsRepaired`.
