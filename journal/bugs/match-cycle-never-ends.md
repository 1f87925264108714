# A cycle of match records committed forever

- **Found by** a model that did not write the code, which tested the [match records](matched-capture-retry-pays-twice.md) before their release.
- **Symptom.** Two captures formed a cycle while a third prefix had a refused copy. One got 504, and its leader committed over 10,000 pairs of records, also after the deadline. The shard became unavailable.
- **Cause.** The design assumed that records do not change. But after the record that ends a cycle, the ledger may post one that leads to a copy with an outcome. The request still had its chain, so the leader took that for the
  same cycle, and the ledger accepted every proposal that led to its own prefix.
- **Fix.** The proposal names the prefix to which the cycle's record leads, and the ledger replaces no other record. The leader finds a cycle only if the chain has left by the present record, clears the chain once
  the cycle has ended, and follows no record after the deadline.
- **Cost.** One byte in the command of a match record, which needs version 7.
- **Tests.** `TestCycleOfMatchRecordsEndsAtARefusedCopy` and `TestDelayedProposalDoesNotReplaceTheMatchRecordThatHasEndedItsCycle`.
