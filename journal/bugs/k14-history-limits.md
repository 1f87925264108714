# A shard's history would wrap its offsets, or panic

**Found by** a model that did not write the code, reading it. An arrival stores a stream offset in 43 bits without a check, and the index panics above 2^40 postings.
Each is about 400 days away at a constant 60,000 payments/s on four shards.

**Fix.** The leader raises an alarm from half of either range on. From 15/16 on it rejects new writes, and still answers retries and reads. The rest is for other regions'
postings, expiries and markers. As the last guard, no entry is applied from 1023/1024 on, and the node stops with a clear error.

**The limit itself** is over 50 years from cluster version 6 on ([version-6.md](../version-6.md#the-capacity-of-a-history)).

**Cost.** A loop over the origins per entry and per tick.

**Tests.** `TestShardWarnsAndThenTakesNoWriteBeforeItsHistoryIsFull` and `TestEntryIsNotAppliedNearTheLastOffset`.
