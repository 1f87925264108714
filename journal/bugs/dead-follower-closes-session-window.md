# A dead follower closed a gateway's window for session reads

**Found by** a model that did not write the code. It was a regression of the [window per shard](leader-serves-repeated-and-expired-calls.md), and in no release.
With 1,000 session reads per second that waited for a cut-off region, one dead follower raised the median of the other session reads from 2 ms to about 1 s, and half of them got 429.

**Cause.** A replica counts as silent after 40 to 60 ms, but acknowledges a waiting read after 60 ms. Such reads moved from the leader through the followers, and some ended their pass at the dead one.
Nothing acknowledged them there, so they lowered the limit and filled the window, and only 16 per 100 ms were repeated.

**Fix.** A read whose pass ends at a silent replica returns to the first one that is not silent, once per pass. That replica drops the copy if it has the read, and acknowledges it.
Remembering each replica that has a read was rejected: it would enlarge every pending call, and leave a read that only the dead replica got waiting for 700 ms.

**Test.** `TestDeadFollowerDoesNotLimitTheSessionWindow`. Without the fix, 3,552 reads are queued, and with it none.

**Cost.** At most one more copy of a waiting session read per pass, which lasts 700 ms.
