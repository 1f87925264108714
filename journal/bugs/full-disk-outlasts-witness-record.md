# A witness could not vouch after 64 reopenings

**Found by** a model that did not write the code, testing disks.

**Symptom.** A full disk was reopened once a second. After 70 s the witness no longer vouched for it, so the region stayed down when a second node died.

**Cause.** Every reopening is a start, the disk kept the last 64, and the witness's record named an earlier one.

**Fix.** From cluster version 5, the disk notes for each witness the start in its last answer, and the start that received it. Its record is of one of the two, and both are retained for any number of
later starts. The rule for vouching is unchanged. They are in a field of their own, since the previous release takes a gap in the starts for a rollback.

**Cost.** One more sync for an answer that arrives after the start.

**Tests.** `TestWitnessVouchesAfterManyStartsThatItMissed`, `TestStartThatWitnessCanNameIsRetained`.
