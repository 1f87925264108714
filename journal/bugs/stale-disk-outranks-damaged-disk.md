# One uncommitted entry hides the history on a damaged disk

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** A deposed leader's disk had one uncommitted deposit. The restore kept it, and ignored 1,926 confirmed ones on a disk without its write-ahead log.
- **Cause.** Disks were merged whole, by Raft term, and a disk without its log has none.
- **Fix.** All committed records are merged first, and only then the uncommitted tails. If committed records of one history differ, the restore stops.
- **Test.** `TestUncommittedTailHidesNoCommittedRecords`.
