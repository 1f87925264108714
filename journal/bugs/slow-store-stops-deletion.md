# Slow stores stopped the deletion of history

**Found by** a model that did not write the code, testing [the mirror](k15-lost-segment-not-repaired.md), of which it is a regression. With stores that took 2.2 s per request, no segment was mirrored, so none was deleted.

**Cause.** Every call to the mirror ended after 2 s, although a store may take 10 s per request, and a write makes two.

**Fix.** The timeout is three times the recent duration of the answered probes and reads, including late ones, and at least 2 s. A replica that does not answer raises nothing. A follower's wait for the leader grows with it.
In 90 s with such stores, six replicas deleted 72 segments of 28 uploaded ones, against 6 of 30 and an alarm before (one run each).

**Cost.** With a slow store, a failed replica of the mirror is noticed later.

**Test.** `TestHistoryIsDeletedWhileTheMirrorsStoreIsSlow`.
