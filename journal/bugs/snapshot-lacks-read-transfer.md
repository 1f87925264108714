# A snapshot lacked a transfer that an earlier read had shown

**Found by** a model that did not write the code, delaying links within a region. One `batchGet` showed a transfer, and the next, of other payees, did not.

**Cause.** The gateway chose the cut from the positions of only the shards with a requested account. Another shard could have served a newer one.

**Fix.** It asks every shard. The others confirm their leadership, but skip the credit round. Sending the cut number with each credit round would
save those messages, but changes the wire, and would need this fallback too.

**Cost.** A `batchGet` takes one call and one quorum round per shard of the region.

**Test.** `TestSnapshotHasATransferThatWasReadOnAnotherShard`.
