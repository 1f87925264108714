# A silent store blocked retries, and an outage blocked a capture

**Found** by reading the journal, and reproduced by a model that did not write the code. A retry of an archived ID took 10 s while the store did not answer. In
`k19-store-outage-blocks-capture-and-election`, a hold with 1,200 captures could not be captured during an outage.

**Cause.** Another region was asked only after a request to the store had timed out. A hold whose postings exceeded 64 KiB was dropped from memory.

**Fix.** A lookup also asks another region once its request has taken 300 ms, or at once if the store has answered nothing for that long. If no region answers, it waits for the store again.
A large hold is pruned instead of dropped: the search for its last follow-up reads only powers of two and prefixes of that one's number, now and after any further ones.

**Cost.** A slow store causes calls between regions.

**Tests.** `TestRetriesDoNotWaitForASilentStore`, `TestHoldWithManyCapturesIsSettledWhileTheStoreIsDown`.
