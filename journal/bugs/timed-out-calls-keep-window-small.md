# Calls that timed out kept a shard's window small

**Found by** a model that did not write the code. It was a regression of the [window per shard](leader-serves-repeated-and-expired-calls.md), and in no release.
With 1,000 reads per second that waited for a cut-off region until their timeout of 500 ms, a leader's pause of 400 ms raised the median of deposits from 3 to 255 ms for the rest of the run.

**Cause.** The pause lowered the limit. An acknowledged call left the window, and raised the limit, only after 600 ms. One that expired earlier raised nothing, so the queue never emptied.

**Fix.** An acknowledged call also raises the limit when it expires. An acknowledged read leaves the window after 150 ms, since only writes wait in the leader's backlog.

**Test.** `TestWindowRecoversFromAPauseWhileCallsTimeOut`, with timeouts of 140 ms, 500 ms and 2 s. Each fails without the fix.

**Cost.** The window no longer bounds the reads that a leader has taken and not answered within 150 ms. Before, that held from 600 ms.

**Not changed.** A write that waits for another region's rights counts toward the window for up to 600 ms, so after a pause the limit doubles only that often.
