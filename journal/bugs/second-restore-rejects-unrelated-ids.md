# second-restore-rejects-unrelated-ids

**Found by** a model that did not write the code, testing repeated restores.

**Symptom.** A region had been opened with an unreplayed payment. After a second restore without a summary, the retry of a time-ordered ID from the second outage was rejected for good.

**Cause.** The shard rejected IDs up to the time of its last restore, whichever period had the unreplayed payment.

**Fix.** Each period stores the time of the first restore after it, which the rebuild takes from the configuration. Only periods with unreplayed payments count. A state without that field keeps the old rule. This costs nothing.

**Test.** `TestLaterRestoreRejectsNoIDFromAfterTheFirst` (simulator).
