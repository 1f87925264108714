# A silent store blocked retries, and an outage blocked a capture and elections

**Found** by reading the journal, and reproduced by a model that did not write the code. A retry of an archived ID took 10 s while the store did not answer. In
`k19-store-outage-blocks-capture-and-election`, a hold with 1,200 captures could not be captured during an outage, and two replicas that were created during it could not lead.

**Cause.** Another region was asked only after a request to the store had timed out. A hold whose postings exceeded 64 KiB was dropped from memory. A new replica got its filter only from the store.

**Fix.** A lookup also asks another region once its request has taken 300 ms, or at once if the store has answered nothing for that long. If no region answers, it waits for the store again.
A large hold is pruned instead of dropped: the search for its last follow-up reads only powers of two and prefixes of that one's number, now and after any further ones.

From cluster version 5, a replica that lacks a part of its filter, and whose read of the keys fails or is slow, copies the runs of another replica's filter block by block. Inserting the
peer's keys instead does not work: a run is in the order of the hashes, and an index takes values in ascending order.

**Cost.** A slow store causes calls between regions.

**Tests.** `TestRetriesDoNotWaitForASilentStore`, `TestHoldWithManyCapturesIsSettledWhileTheStoreIsDown`,
`TestNewReplicasCopyTheFilterWhileTheStoreIsDown`, `TestCopyOfACompactIndexReplacesItsContent`.
