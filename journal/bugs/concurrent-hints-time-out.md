# Concurrent hints for one account and region timed out (open for different hints)

**Found by** a model that did not write the code, testing [hint fences](delayed-hint-replaces-newer.md), of which it is a regression. A third of the hints of 300 clients got 504, and 1,000 clients slowed the shard's deposits.

**Cause.** Each posted hint invalidated the fences of all others, which then repeated. So N hints took N²/2 quorum reads, and one could lose every round.

**Fix.** A fence follows a quorum read, so a hint that the shard has committed after it took effect during the call. If that has the same amount and duration, the call succeeds without a posting.
A hint of another region does not count, since its timestamp does not show that it is concurrent.

**Failed attempt.** Doing so for any hint [dropped confirmed ones](abandoned-hint-drops-confirmed-hint.md).

**What remains.** Hints with different amounts or durations still commit one at a time. They get retryable errors, whereas without fences a stale hint would stay in effect. Ordering them needs unique fences, and the fence of
each posted hint, also after a change of leader. That was not built.

**Tests.** `TestEqualConcurrentHintsNeedFewAttempts`. `TestDifferentConcurrentHintsNeedFewAttempts` is expected to fail.
