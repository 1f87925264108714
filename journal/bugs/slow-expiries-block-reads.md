# A stream of archived expiries blocked reads and refusals

**Superseded.** From cluster version 6, [open holds are in memory](../open-holds.md), and the waits, the status fields and their tests that this file describes are gone.

**Found by** a model that did not write the code, testing the fix of [store-outage-stops-expiry](store-outage-stops-expiry.md), which caused it. After an upgrade from d572b19, 100 archived holds
came due per second, with a healthy store of 50 ms. Of 20 reads of another account with a hold, 6 timed out, and so did 15 or 16 of 20 excess debits in each region.

**Cause.** A request waited until no expiry at all was delayed. By the time one batch was fetched, the next holds had missed the cache.

**Fix.** A request waits only for the holds that were due at its arrival. During a delay the leader takes a checkpoint of the expiry time, and the next once no hold is due at that one. Passing a checkpoint
releases the reads and the debits' tickets from before it, and answers the peers' barriers from before it, again or, below cluster version 5, for the first time. A debit keeps its ticket meanwhile. No probe of the script times out now.

**Cost.** Such a request still waits for up to two rounds of fetches.

**Test.** `TestRequestDoesNotWaitForHoldsThatComeDueAfterIt`.
