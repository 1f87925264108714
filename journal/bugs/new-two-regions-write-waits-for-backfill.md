# A write with two_regions just after a heal waits for the whole backfill

**Open.** No fix has been built.

- **Found by** a model that did not write the code, on real processes. Writes of the first 0.7 s after a heal were answered after 11 to 19 s of retries.
- **Cause.** The net change ends at the last marker before the peer subscribes again. A write between the heal and then is at the very end of the missing history, and counts as stored only once the backfill reaches it.
- **Possible fix.** End the net change before the oldest recent posting whose reply waits, and send the rest as records. The sums that every replica keeps ready would have to lag by that much.
- **Test.** `TestDurableWriteAtAHealDoesNotWaitForTheBackfill` is expected to fail.
