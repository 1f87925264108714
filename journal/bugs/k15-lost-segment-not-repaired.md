# A lost archive segment was not repaired

**Found** by reading the journal, and reproduced by a model that did not write the code. With all objects of a deleted segment removed, or its local section and that one's parity, the region
answered 503 for that history for good, although another region had every record.

**Cause.** The order of arrival, the subtotals, the index and the checksums of the streams existed in one store only.

**Fix.** From cluster version 5, the store of the next region keeps a **mirror** of those sections. A shard's leader reads them from its store, and sends them in parts of 128 KiB to a replica there,
which stores and reads back each. So no node needs another region's credentials. One part is in flight at a time, oldest first, which also covers the segments of earlier releases. A new leader finds the
end of the mirror by bisection. A repair that parity cannot make takes the object from the mirror, and then the streams from any region. Also:

- A replica finds every object before it deletes its copy, and rebuilds a missing one from its logs ([unmounted-directory-store-deletes-history](unmounted-directory-store-deletes-history.md)).
- A segment that stays lost blocks no others. A new replica copies its filter from a peer, and a lagging region takes the backfill from a third one.
- `escrowdb restore REGION --full-history` brings such a segment back from the other regions and the region's own disks, and is now tested for that.

| Rejected on reading the code | Reason |
| --- | --- |
| Derive the arrivals from the streams' markers | No stream records when a backfill arrived. An arrival also links to the account's previous one, which needs a replay of all earlier history. |
| A second copy in the same store | Whatever removes a segment is likely to remove that too. |
| Delete a segment only once it is mirrored | An outage of another region's store would fill this region's disks. |

**Cost.** Those sections cross between regions once, and are stored twice. A shard sends at most 128 KiB per round trip. The effect on payments was not measured.

**Limit.** A segment is unprotected from its deletion until the mirror has it: during an outage of the next region, and after the upgrade. A cluster of one region has no mirror.

**Tests.** `TestLostSegmentsAreRepairedFromAnotherRegion`, `TestLostSegmentsAreRebuiltFromTheLocalHistory`, `TestLaggingRegionGetsALostSegmentFromAnother`,
`TestRestoreWithFullHistoryBringsBackALostSegment`.
