# `cluster wait` called an unsafe region healthy

This covers `cluster-wait-ignores-pending-repairs`, `cluster-wait-ignores-incomplete-filter` and `cluster-wait-trusts-other-node`.

**Found by** models that did not write the code, testing disks, the archive and the operator's tools.

**Symptom.** The command said that any node may stop while two replicas still copied their history from the third, while only one could lead, and while a dead node's address led to another node.
Stopping one lost the history, or the shard's leader.

**Cause.** It checked only readiness, roles and indexes.

**Fix.** These are the states in which a replica cannot stand in for another:

| State | Shown as | Checked before |
| --- | --- | --- |
| Down, stopping, stalled, unvouched or loading | Not ready | Yes |
| Learner, behind, copying a snapshot, suspended, rebuilding its index | Role or index | Yes |
| Its address leads to another node | The status's name | No |
| Another disk of the region was rolled back | Not ready | New |
| The filter of archived IDs is incomplete | Role `recovering` | No |
| History is being fetched, a deleted log copied, or a `wal.*` file superseded | `pending_repairs`, which counted only the first | No |
| It differs from another replica | `replica_mismatches` | No |
| It hears another follower only through a relay, which may be the node that stops | `silent_peers` | No |

The last two do not delay the moves of a `drain`, which may be their remedy. Damage that no reader or scrub has found yet is unknown to the check. A dead witness is not among the states: the
two remaining replicas need none while they run, and they vouch for the third when it returns. `TestWitnessVouchesAfterManyStartsThatItMissed` restarts a node 70 times without the witness.

The script for the filter took a blocking `cluster wait` for an error of its setup. A copy that accepts that, and otherwise still requires the deposit, passes.

**Tests.** `TestHealthCheckNamesTheUnmetCondition`, `TestEveryUnfinishedRepairIsPending`, `TestReplicaThatCannotLeadIsRecovering`, `TestFollowersWithoutALinkReportEachOther`,
`TestWaitUntilHealthyRejectsTheStatusOfAnotherNode`.
