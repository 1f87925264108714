# A lost archive segment is not repaired (open)

**Found** by reading the journal, and reproduced by a model that did not write the code. With all objects of a deleted segment removed, or its local section and that one's parity, the region
answers 503 for that history for good, although another region has every record.

**Cause.** The order of arrival, the subtotals and the index exist in one region only.

**What is fixed.**

- A replica finds every object before it deletes its copy, and rebuilds a missing one from its logs ([unmounted-directory-store-deletes-history](unmounted-directory-store-deletes-history.md)).
- A lost segment no longer blocks others. A new replica copies its filter from a peer, and a lagging region takes the backfill from a third one.
- `escrowdb restore REGION --full-history` brings the history back from the other regions and the region's own disks, and is now tested for this case. It costs the region's downtime.

**Why no repair in place.** These were examined by reading, and not built:

| Attempt | Obstacle |
| --- | --- |
| Derive the arrivals from the streams' markers | No stream records when a backfill arrived. Later segments link into the lost one by position, so any other order breaks their chains. |
| Derive them for segments without a backfill | An arrival links to the account's previous one, and a subtotal has its ordinal and balance. Both need a replay of all earlier history, which is the restore. No checksum survives to verify the result. |
| Fetch only the streams | Their checksums are in the lost local section, and another region's copy may differ after a restore. The region's reads would still lack the arrivals. |
| Upload the local section to a second store | It protects only later segments, and every node would need credentials for another region's store. |

**Tests.** `TestLostSegmentIsRepairedFromAnotherRegion` is expected to fail. `TestRestoreWithFullHistoryBringsBackALostSegment`, `TestLostSegmentsAreRebuiltFromTheLocalHistory` and
`TestLaggingRegionGetsALostSegmentFromAnother` cover the rest.
