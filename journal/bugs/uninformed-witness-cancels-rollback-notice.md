# A witness with an outdated record cancelled a rollback notice

**Found by** a model that did not write the code, testing the fix of `exposed-rollback-still-serves`.

**Symptom.** Six nodes were rolled back, and the three of one shard exposed. `eu-4`, which had been down since before the snapshots, answered the other three. They ignored the notices, and spent money twice.

**Cause.** Any answer from another region exempted a node from a notice.

**Fix.** Notices from two replicas of one group now stop every node, and are stored. One informed witness exposes a whole group, which has then lost its majority, so the region needs a restore in any case.

That caused `rollback-notices-outlast-current-disks`, which the same model found: if the two nodes returned to their current disks, nothing ended the notices. A node that reaches another region
now drops one once its sender runs.

**Cost.** After two disks of one group are rolled back, the other shards stop too.

**Second fix.** If only one node was exposed, because its peers were down, an outdated witness still exempted the other groups. A notice now stands until the receiver has seen, since its start, a leader of one of the sender's groups.
The peers that elect it have the sender's remote witnesses, so they would have been exposed too. A peer of any exposed node is exempt, or two groups with one rolled-back disk each would wait for each other.

**Its cost.** A restarted node that gets a notice waits for the sender's peers. A node that has been running is not affected.

**Open.** No peer follows the witness of an exposed spare. If that is the only informed witness, the disks equal those after a power loss and a rollback of the spare alone, which ran on after the others had stopped.
One rolled-back disk must not stop a region for good, so no rule fits both. A peer that the exposing witness does not reach, or does not follow because it is another peer's counterpart, also runs. Two stricter rules were rejected:

| Rule | Problem |
| --- | --- |
| Only a record as recent as the exposing one exempts | A witness knows no ages after its own restart. After a power loss of the cluster, one rolled-back disk would stop its region for good. |
| Only the exposing witness exempts | It knows one group. Every rollback of one disk would stop the others, and that of a spare would stop them for good. |

**Tests.** `TestOutdatedWitnessDoesNotOverruleExposedGroup`, `TestOutdatedWitnessDoesNotOverruleOneExposedNode`; for the way back, `TestRegionResumesOnceExposedNodesHaveTheirCurrentDisks`,
`TestRestartedRegionResumesAfterRollbackOfOneDiskPerGroup` and `TestRunningNodesOverruleNoticeOfLeaderlessGroup`. `TestOutdatedWitnessesDoNotOverruleExposedSpare` is expected to fail.
