# A lifted freeze was in force again after a restore of two regions

- **Found by** a model that did not write the code, testing the [restore of two regions](two-regions-spend-summarized-grant.md).
- **Symptom.** One restored region listed a freeze that the other had lifted, and refused its debits. The audits were equal.
- **Cause.** A freeze in a replacement can follow a summary with a later timestamp, and a rebuild applies the other regions' postings before its own replacement. So the unfreeze came first, and lifted nothing.
- **Fix.** An unfreeze that names a freeze which the shard has not applied waits until the end of its cut, or of the replacement. Without replacements that never happens, so the order of arrival is unchanged.
- **Regression.** A review found that the fix had no version gate, so replicas of two releases could apply one cut differently. A committed cut now postpones an unfreeze only from cluster version 5.
  A rebuild always does.
- **Tests.** `TestRegionsWhoseSummariesFundEachOtherAreRestored` and `TestCommittedCutPostponesAnUnfreezeOnlyFromVersion5`.
