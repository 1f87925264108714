# A shard's history would wrap its offsets, or panic

**Found by** a model that did not write the code, reading it. An arrival stores a stream offset in 43 bits without a check, and the index panics above 2^40 postings.
Each is about 400 days away at a constant 60,000 payments/s on four shards.

**Fix.** The leader raises an alarm from half of either range on. From 15/16 on it rejects new writes, and still answers retries and reads. The rest is for other regions'
postings, expiries and markers. As the last guard, no entry is applied from 1023/1024 on, and the node stops with a clear error.

**What remains.** The limit itself. Wider fields would change the arrival log, the index and the archive's segments, whose positions are computed from a fixed
record size. Operators must move to a cluster with more shards before it.

**Cost.** A loop over the origins per entry and per tick.

**Tests.** `TestShardWarnsAndThenTakesNoWriteBeforeItsHistoryIsFull` and `TestEntryIsNotAppliedNearTheLastOffset`.
