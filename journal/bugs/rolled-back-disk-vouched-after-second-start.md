# A rolled-back disk passed the witness check at its second start

**Found by** a model that did not write the code, testing disks.

**Symptom.** A node started on a snapshot, waited 30 s for its witnesses, and was restarted. A witness with a later position then vouched for it. A confirmed
withdrawal was lost, and the balance was spent again.

**Cause.** A waiting node still writes frames, for its records of other nodes. Every opening set the end of the last start to the log's current sequence,
so those frames replaced the ones that the rollback had removed.

**Fix.** The end is set only while it is open, and the first frame of every opening stores it. That costs one sync per start. A disk that an earlier release
has already opened twice in this way cannot be told apart.

**Tests.** `TestRolledBackDiskIsExposedAtItsSecondStart`, `TestEndOfLastStartIsFixedOnce`.
