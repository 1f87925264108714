# A lost archive segment was not repaired (partly open)

**Found** by reading the journal, and reproduced by a model that did not write the code. With all objects of a deleted segment removed, or its local section and that one's parity, the region
answered 503 for that history for good, although another region had every record.

**Cause.** The order of arrival, the subtotals, the index and the checksums of the streams existed in one store only.

**Fix.** From cluster version 5, the store of another region keeps a **mirror** of those sections. A shard's leader reads them from its store, and sends them in parts of 128 KiB to a replica there,
so no node needs another region's credentials. A repair that parity cannot make takes the object from the mirror, and then the streams from any region.

The first version deleted a segment without waiting for its mirror, so an outage of the next region's store left history in one store. Now:

- Each replica deletes a segment only after two replicas of another region have reported every part to it. A follower sends a part itself if the leader has made no progress for 4 s, since a leader may lack the store.
- If no pair of replicas in the next region confirms a part, a replica uses the region after it for a minute. A repair asks all regions. So one dead region or store fills no disk elsewhere, unless there are only two.
- Up to 12 parts are in flight, one after a failure, and [fewer writes on a narrow link](mirror-burst-delays-replication.md). One part per round trip would by estimate not keep up with the peak load, and deletion now depends on it.
- Segments that were deleted before version 5 follow separately, newest first, so that they delay no deletion. A new leader finds the start of the mirror by bisection. A part that is damaged in the region's own store used to end
  the copy of its segment after 40 reads. It now delays no other part, and is retried at every second turn of the scrub.
- A replica finds every object before it deletes its copy, and rebuilds a missing one from its logs ([unmounted-directory-store-deletes-history](unmounted-directory-store-deletes-history.md)).
- A segment that stays lost blocks no others. A new replica copies its filter from a peer, and a lagging region takes the backfill from a third one.
- `escrowdb restore REGION --full-history` brings such a segment back from the other regions and the region's own disks, and is now tested for that.

| Rejected on reading the code | Reason |
| --- | --- |
| Derive the arrivals from the streams' markers | No stream records when a backfill arrived. An arrival also links to the account's previous one, which needs a replay of all earlier history. |
| A second copy in the same store | Whatever removes a segment is likely to remove that too. |
| Hold the horizon back instead of the deletion | Only the leader would send, so a leader without the store would stop all deletion. |

**Cost.** Those sections cross between regions once, are stored twice, and are read six times there. History stays on the disks, with an alarm, while no other region's store works. A partition needs no more space than before,
since deletion already waited for another region to have the records. The effect on payments was not measured.

**Still open.** A cluster of one region has no second store. A segment that was deleted before version 5 is unprotected until the mirror has reached it: a node of `d572b19` takes no mirror, and deletes regardless of its peers.
In both cases the lost objects were the only copy of the order of arrival, and in one region of the records too, so no repair can exist. Only keeping a copy helps. A build that deletes nothing at version 4 was tried
in the simulator: the disks then grow without a bound until `cluster upgrade`, and the segments that `d572b19` has deleted gain nothing. With several regions no payment is lost, and reads of that history get a retryable error.

**A late reply** can raise the timeout of the mirror's calls, which repairs share, to 36 s. By reading, that breaks no promise. A call ends with its reply, so only one to a silent replica waits, and the next asks another replica.
A repair, a deletion or an alarm is then later, and none has a promised time. The lookups of archived IDs in other regions have their own timeout.

**Tests.** `TestLostSegmentsAreRepairedFromAnotherRegion`, `TestLostSegmentsAreRebuiltFromTheLocalHistory`, `TestLaggingRegionGetsALostSegmentFromAnother`,
`TestRestoreWithFullHistoryBringsBackALostSegment`, `TestNoSegmentIsDeletedBeforeASecondStoreHasIt`, `TestThirdRegionTakesTheMirrorWhileTheStoreOfTheNextIsDown`,
`TestSegmentsOfVersion4AreMirroredDespiteADamagedOne`. `TestSegmentThatIsLostAtVersion4IsRepaired` and `TestLostSegmentOfASingleRegionIsRepaired` are expected to fail.
