# Concurrent hints for one account and region timed out

**Found by** a model that did not write the code, testing [hint fences](delayed-hint-replaces-newer.md), of which it is a regression. A third of the hints of 300 clients got 504, and 1,000 clients slowed the shard's deposits.

**Cause.** Each posted hint invalidated the fences of all others, which then repeated. So N hints took N²/2 quorum reads, and one could lose every round.

**Fix.** A fence follows a quorum read, so a hint that the shard has committed after it took effect during the call. The call then succeeds without a posting, as if it had come just before that hint.
A hint of another region does not count, since its timestamp does not show that it is concurrent.

**Cost.** None. No reader ever sees the replaced hint.

**Tests.** `TestConcurrentHintsNeedFewAttempts`, and `TestLateAttemptOfAHintReplacesNoLaterHint`.
