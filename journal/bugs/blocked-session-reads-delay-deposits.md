# Session reads that waited slowed their shard, and disabled its followers

This covers `blocked-session-reads-delay-deposits` and `session-read-timeout-disables-follower-reads`. Both were **found by** a model that did not write the code.

## Deposits were late

6,000 session reads per second that waited for a shard without a quorum raised the median of a healthy shard's deposits from 1.2 to about 90 ms.

**Cause.** Every applied entry served each waiting read again, and each repeat of a call was a further waiter.

**Fix.** A read waits in the queue of the first value that it lacks: a component of the cut, a source's credit timestamp, the clock or the arrival count. A queue is visited only once its value has reached the least that one of its reads needs.
Repeats are [dropped](leader-serves-repeated-and-expired-calls.md). The median is now 1.7 ms, against 1.4 without reads, in one run.

**Test.** `TestBlockedSessionReadIsQueuedOncePerReplica`. Its reads first had a timeout of 2 s, whose three copies stayed within its bound even if no repeat was dropped.
With 10 s, it fails if repeats are served, or if each entry serves the waiting reads again.

**Cost.** The sweep for expired reads still passes over a queue ten times per second, with one comparison per read.

## No follower answered

After one session read had timed out, a gateway never asked that shard's followers again, so reads failed during a later election.

**Cause.** A replica counted as silent until its next envelope, and a follower sends a gateway nothing unless it is asked.

**Fix.** The silence of a node that leads no group expires after 700 ms. From version 7, a follower also acknowledges a read that waits.

**Test.** `TestFollowerAnswersASessionReadAfterItHasMissedOne`.

**Cost.** While the leader is silent too, a dead follower delays reads by 40 to 60 ms once per 700 ms.
