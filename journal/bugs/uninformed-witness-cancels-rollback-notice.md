# A witness with an outdated record cancelled a rollback notice

**Found by** a model that did not write the code, testing the fix of `exposed-rollback-still-serves`.

**Symptom.** Six nodes were rolled back, and the three of one shard exposed. `eu-4`, which had been down since before the snapshots, answered the other three. They ignored the notices, and spent money twice.

**Cause.** Any answer from another region exempted a node from a notice.

**Fix.** Notices from two replicas of one group now stop every node, and are stored. One informed witness exposes a whole group, which has then lost its majority, so the region needs a restore in any case.

That caused `rollback-notices-outlast-current-disks`, which the same model found: if the two nodes returned to their current disks, nothing ended the notices. A node that reaches another region
now drops one once its sender runs.

**Cost.** After two disks of one group are rolled back, the other shards stop too.

**Open.** If only one node is exposed, because its peers are down or out of that witness's reach, an outdated witness still exempts the other groups. The disks then equal those of a region that stopped
at the time of the snapshots, apart from one node that ran on and was rolled back. Two stricter rules were rejected without being built:

| Rule | Problem |
| --- | --- |
| Only a record as recent as the exposing one exempts | A witness knows no ages after its own restart. After a power loss of the cluster, one rolled-back disk would stop its region for good. |
| Only the exposing witness exempts | It knows one group. Every rollback of one disk would stop the others, and that of a spare would stop them for good. |

**Tests.** `TestOutdatedWitnessDoesNotOverruleExposedGroup`, `TestRegionResumesOnceExposedNodesHaveTheirCurrentDisks`. `TestOutdatedWitnessDoesNotOverruleOneExposedNode` is expected to fail.
