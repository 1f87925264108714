# A cut-off region confirmed `two_regions` for a write that only its own replay had recorded

- **Found by** a model that did not write the code, with two losses of one region.
- **Symptom.** The retry of a summarized transfer was confirmed with `replicated_regions: ["us", "eu"]` during a partition. After a second loss of `us`, no region had its ID.
- **Cause.** The answer waited until another region covered the write's original timestamp, which the summary already does. The ID is in a later `KindRecorded` posting of the replay.
- **Fix.** A lookup returns the timestamp of that outer posting as `TokenTimestamp`, so the consistency token and the wait cover it. The answer's `timestamp` is unchanged. The same applies where a retry completes a repaired write.
  A transaction is recorded on each payer's shard with that shard's clock, and its first part may not be summarized at all. So the retry of one from before a restore first looks up its other parts.
- **Cost.** That retry takes one more round trip within the region. No stored format changes.
- **Test.** `TestDurableRetryOfARecordedWriteWaitsForItsRecord`.
