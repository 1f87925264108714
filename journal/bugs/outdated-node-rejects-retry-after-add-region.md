# An answer of "not executed" depended on the number of regions

This covers outdated-node-rejects-retry-after-add-region and executed-write-reported-invalid-after-retirement.

**Found by** a model that did not write the code, on real processes.

**Cause.** A node rejected an unknown prefix by its own configuration, which could lack an added region. And once only one region was left, it rejected `two_regions` also in the retry of an executed write.

**Fix.** A rejection that another region would lift waits for a read from a leader. A node already ignores the messages of a peer with more committed regions, so after that answer its list is complete. Without the answer, or if
the list has grown, the error is retryable. That covers IDs, rights regions, hints, page tokens, cursors, and `two_regions` in a cluster that never had a second region.

"Has recently heard from a leader" was the report's suggestion. A paused node hears the old messages in its sockets first, so no age proves anything.

After a retirement, `two_regions` gets a retryable error that says to omit the durability. A lookup of the ID could not make a rejection final either, since an earlier attempt may still be in flight.

**Tests.** `TestUnknownRegionIsInvalidOnlyIfALeaderKnowsNoOther` and `TestTwoRegionDurabilityNeedsTwoRemainingRegions`. `TestInvalidRequestsAreNotExecuted` now allows that one read.

**Cost.** A mistyped prefix takes a read on one shard, and gets 503 while that shard has no leader. With one region left, a client retries a new `two_regions` write until its timeout.
