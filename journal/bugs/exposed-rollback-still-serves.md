# A rolled-back region served although a witness had exposed it

**Found by** a model that did not write the code, testing disks.

**Symptom.** All disks of `us` were rolled back, and only `eu-1` was in reach. It exposed `us-1`. The other two vouched for each other, confirmed a second withdrawal
of the whole balance, and `us-1` copied their state.

**Cause.** A node had one witness per remote region, an exposure stopped only the node that had asked, and a witness vouched whatever the state of its own disk.

**Fix.**

1. The remote witnesses of a node's group peers, and of its region's dedicated witnesses, are its witnesses too. One of them exposes a whole group, even if its own counterpart never starts.
   They hear the position once a second, and so do not vouch. At four times a second, a simulated cluster of 45 nodes sent about 8% more messages.
2. An exposed node leaves a file that outlasts the quarantine, and tells its region. Every node that no other region has answered since its start stores that, and leaves Raft.
   The exposed node rejoins only once a running node with such an answer has refuted it, and its groups have leaders. That also releases the others.
3. A witness's answer is provisional until its own check would pass. It exposes, but does not vouch. For that condition provisional answers count, or nodes that start together would wait for each other.

Parts 2 and 3 need cluster version 5.

| Rejected | Why |
| --- | --- |
| Part 1 alone | In a region of more than three nodes, the other groups serve. |
| Part 2 alone | It needs the exposed node to run, and to be faster than the others' wait of 1 s. |
| A notice only after an exposure by another region | Snapshots differ by milliseconds, so a rolled-back peer often exposes a node first. After a local exposure, the notice is sent once another region answers. |
| No vouch from a node that has the notice | The exposed node's peers may need its vouch before they can run and refute the notice, so the region deadlocked. |
| A notice from every empty disk | Replacing a disk could stop a region that had restarted in a partition. |

**Cost.** A node with one group has about three times as many remote witnesses, the new ones with one small message a second. A start waits 1 s if any is silent. If a disk is rolled back, and none of the
region's other nodes has reached another region since its start, the region is down until one does.

**Tests.** `TestRolledBackRegionStaysDownWithOneWitnessInReach`, `TestLateExposureStopsRolledBackRegion`, `TestUnprovenWitnessDoesNotVouch`; for the way back,
`TestRegionResumesAfterRollbackOfOneDisk` and `TestCutOffRegionSurvivesRollbackOfOneDisk`.
