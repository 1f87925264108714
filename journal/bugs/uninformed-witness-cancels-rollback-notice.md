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

**Third fix.** Three cases remained, and a simulator test showed each.

| Case | Fix |
| --- | --- |
| The only informed witness follows a spare, which has no peers. | Each spare is assigned to a group, whose replicas its counterparts witness too. So every remote witness follows a whole group. |
| The witness exposes one node, and its peers do not reach the witness, as when it stops right afterwards. | An answer to another region has all the witness's records of that region. The exposed node keeps them in its exposure file, and its notices carry them. A forwarded record exposes, but never vouches. |
| The exposed node has several groups, and the witness follows only one, whose other replicas are down. The peers in the other groups were exempt. | The notice names the witness. Only nodes that it follows are exempt, and the others wait for a leader of a group that it follows. |

A node that a local witness has exposed keeps the end of its old disk, and takes the first remote witness with a later record. Until then the second fix applies.

The spare's case had been given up, since all disks equalled those after a rollback of the spare alone. That held only for the records that the witness kept, and it could keep more.

A one-time simulator search drew regions of 3 to 13 nodes, the one informed witness, and the nodes that start. The region spent twice in 33 of 300 draws before this fix, and in none after it. In 150 draws with a power loss and
at most one rolled-back disk per group, it resumed, and quarantined only those disks.

**Its cost.** A group's replicas send one small message a second to two more nodes per assigned spare. After a power loss and the rollback of one disk, the restarted nodes may wait for one particular group of that node, not for any.

**Limit.** A witness hears its counterpart four times a second, and the other replicas once. If its records of those are no later than the copies, every disk of the cluster equals that after
a rollback of the one node, which ran on after the others had stopped. That is [K3](k03-rolled-back-region-spends-twice.md): no witness has a later position of a second replica.

Two stricter rules were rejected:

| Rule | Problem |
| --- | --- |
| Only a record as recent as the exposing one exempts | A witness knows no ages after its own restart. After a power loss of the cluster, one rolled-back disk would stop its region for good. |
| Only the exposing witness exempts | It knows one group. Every rollback of one disk would stop the others, and that of a spare would stop them for good. |

**Tests.** `TestOutdatedWitnessDoesNotOverruleExposedGroup`, `TestOutdatedWitnessDoesNotOverruleOneExposedNode`, `TestOutdatedWitnessesDoNotOverruleExposedSpare`,
`TestNoticeExposesPeersThatTheWitnessDoesNotReach`, `TestPeersThatTheWitnessDoesNotFollowWaitForThoseThatItDoes`; for the way back, `TestRegionResumesOnceExposedNodesHaveTheirCurrentDisks`,
`TestRestartedRegionResumesAfterRollbackOfOneDiskPerGroup`, `TestRunningNodesOverruleNoticeOfLeaderlessGroup` and `TestRegionResumesOnceThePeersThatTheWitnessFollowsRun`.
