# A short start on empty directories invalidated intact disks

**Found by** a model that did not write the code, testing disks.

**Symptom.** Two nodes started for 3 s before their volumes were mounted. On their real disks both then quarantined them, and the region needed a restore.

**Cause.** An empty disk picked a higher incarnation at once, and the witnesses took every lower one as stale.

**Fix.** An empty disk picks none until each of its groups has a leader. They then have a majority without the previous disk, and it could not have joined them earlier.
Accepting the previous incarnation again was rejected: a witness cannot know whether the new one has voted.

The first fix took any leader notice. A model that tested it found `empty-restart-trusts-stale-leader`: when both followers restart at once, their leader stays one for up to a second. From cluster version 5,
the leader answers an empty disk only after a quorum round that began after the request. At earlier versions, the node needs a notice from over 1 s after its start.

**Cost.** While one of its groups has no leader, an empty node rejoins none of the others.

**Tests.** `TestStartOnEmptyDirectoriesKeepsIntactDisksUsable`, `TestRestartOnEmptyDirectoriesIgnoresLeaderWithoutQuorum`.
