# Two objects that stayed unreadable blocked all other repairs of their shard

- **Found by** a model that did not write the code, testing the fix of [unreadable-object-never-repaired](unreadable-object-never-repaired.md), which caused it.
- **Symptom.** A store answered 500 to every read of two objects, also after their rewrite. They were uploaded again without end and without an alarm. A third, lost object was not repaired, and its history answered 503.
- **Cause.** A repair that had started its upload ended only when the object had been read back. Until then its size counted against the limit on running repairs.
- **Fix.** The repair ends after 1 s of failed attempts. The object goes to the end of the queue with a back-off, and raises the alarm at its fourth failure.
- **Cost.** While a store rejects writes, each further attempt reads the parity group, or fetches the object from another region, again.
- **Tests.** `TestRepairEndsIfTheRewrittenObjectStaysUnreadable` and `TestObjectThatStaysUnreadableRaisesAnAlarm`.
