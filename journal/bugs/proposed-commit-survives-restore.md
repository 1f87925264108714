# A proposed commit could take effect after a restore

**Found by** a model that did not write the code, by reading. It was reproduced with scripted nodes only.

**Cause.** A node compares a decision's `RestoreCount` when it is requested. A proposal that had passed before the fence could reach the coordinator after the restore's last check.
It would then commit an addition that the restore has aborted, or a split [whose lock it has removed](restore-counts-inherited-summary-twice.md).

**Fix.** After its fence, a restore commits a decision without an effect, if a change is pending or aborted and the deciding region survives. That takes the membership version of every earlier proposal.
If one of those wins, the restore sees its commit, and fails as before.

**Rejected.** A check at the coordinator's leader, which may receive the fence after the restore has ended.

**Cost.** One commit of a coordinator, in such a restore only.

**Test.** `TestProposedCommitFailsAfterARestore`.
