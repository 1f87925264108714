# A region without a leader made the local payments of the others late

**Found by** a model that did not write the code. With 4% overdrafts in `us` and no leader in `eu`, the median latency of the funded transfers of `us` rose from 26 to 707 ms. On 126 machines, the other regions fell from 0.87 to about 0.5 on time while `eu` restarted.

**Cause.** A debit that needs a stalled peer gets a retryable error after 1.5 s, so it stays for its client's whole timeout. Three costs then multiplied:

1. The router had repeated the call twice by then. The borrower kept those repeats, and proposed and queued them when the first copy had failed.
2. Each retry of the client was proposed, queued and watched again, and held a slot of its gateway for 1.5 s.
3. From 5 s on, when the peer counts as stalled, no queue was suspended. Each was reviewed at every cut and every 25 ms.

**Fix.**

1. A replica [drops the repeats](leader-serves-repeated-and-expired-calls.md) of a call that it is serving.
2. The leader remembers a withdrawal, transfer or hold that has failed for a stalled peer for 10 to 20 s. It fails a retry at once if the peer is still stalled, the obtainable rights still lack its amount,
   the account has no freeze, the shard no overdue hold, and the history not its ID. The gateway paces those errors like any rejection.
3. A peer that stays stalled no longer ends the suspensions. A queue resumes when its debit has waited for 1.5 s.

**What failed.** With the first two alone, the median was still 212 ms, and rose exactly 5 s after the fault. The finder's build with only rarer reviews had 169 ms. Failing a first attempt at once was not built: a third region's deposit in flight may fund it.

**Result.** With all three, six runs at half of the measured capacity had medians of 18, 19, 26, 36, 39 and 96 ms, against 17 to 21 before the fault. The last is above the target of three times. The machine had a load average of 60 to 100, and the
replica nodes shared one core with two busy loops. At 8,000/s with more room, the median went from 14 to 16 ms, and the share on time from 0.98 to 0.90.

**What stands in the way.** In that run the replica nodes still used about a fifth more CPU time during the outage. Of a profile's 3.25 s, 0.36 s were the [sums for the catch-up](../catch-up.md), 0.22 s the retries' calls, and 0.08 s each the watches and the reviews.

**Test.** `TestRetriesOfADebitThatNeedsALeaderlessRegionAreNotQueued`. For 20 debits in 9 s:

| | Debits queued | Visits in reviews |
| --- | --- | --- |
| Before | 420 | 3,607 |
| With the first two | 20 | 853 |
| With all | 20 | 169 |

**Cost.** During such an outage, each write looks up its ID in two maps, of up to 65,536 entries each. A retry fails while a credit that would fund it is still on its way to the shard, and the next one succeeds.

**Not changed.** In the first 5 s of an outage, and for 15 s after an election, the peer does not count as stalled. Its debits then time out, and their retries are queued again.
