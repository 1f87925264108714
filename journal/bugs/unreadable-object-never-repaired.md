# An archived object whose reads keep failing is never repaired (open)

**Found by** a model that did not write the code, testing the archive. A mock store answered 500 to every read of one object. The region's feed timed out for 90 s, and the alarm said only that the store is down.
With 404 instead, the object was repaired. d572b19 has the bug too. By reading, EIO from a directory store has the same effect.

**Cause.** `archive.IsDamage` accepts only a bad checksum and a missing object. Any other error counts as an outage, so no repair starts, and one that has started ends.

**Not attempted,** for lack of time to test it. Restore points, uploads and the mirror use `IsDamage` too, and must not take a transient error for a loss. So only the repair should change: it could rewrite an object whose read fails
before and after successful reads of its parity group.

**Test.** `TestObjectWhoseReadsKeepFailingIsRepaired` is expected to fail.
