# A freeze or unfreeze at the start of a summarized period was replayed before its cause

- **Found by** a model that did not write the code, reading the [fix of lifted freezes](lifted-freeze-returns-after-restore.md). It was reproduced on ledgers, not on a running cluster.
- **Symptom.** A region lifted another's freeze, or froze another's new account, as its first write of a summarized period in which it also granted rights. After its restore the account was frozen again there,
  or the restore failed with `posting ... is for unknown account`.
- **Cause.** A rebuild defers a replacement until it has applied the cut after it, and recognized one only by a summary, padding or an unfunded grant. A funded grant can fill the whole space of the lost marker,
  so the record after it was applied without that cut.
- **Fix.** A record for an unknown account, and an unfreeze of a remote freeze that the applied cut does not cover, also start the deferral.
- **Test.** `TestKeptRecordAfterOnlyGrantsFollowsItsLostCut`.
