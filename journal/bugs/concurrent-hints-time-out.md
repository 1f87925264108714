# Concurrent hints for one account and region timed out

**Found by** a model that did not write the code, testing [hint fences](delayed-hint-replaces-newer.md), of which it is a regression. A third of the hints of 300 clients got 504, and 1,000 clients slowed the shard's deposits.

**Cause.** Each posted hint invalidated the fences of all others, which then repeated. So N hints took N²/2 quorum reads, and one could lose every round.

**Fix.** A leader's fences are now unique, and it remembers the fence of each posted hint (`shard/hint_fence.go`). A sender uses a fence only if it still waited when that was issued, so the hint with the higher fence was not abandoned
before the other began. A hint is therefore posted over those with lower fences. If one with a higher fence has committed, that happened during its call, so it succeeds as if it had come just before. Each hint takes two attempts.

Unique fences can lead the shard's clock, by 66 µs at most. A leader raises the clock past them, and past any of its predecessors, before it posts a hint.
After a change of leader the order is unknown. An equal hint since the fence then stands for this one, and otherwise it gets a new fence. A hint of another region never counts, since its timestamp does not show that it is concurrent.

On real processes, 300 clients with random amounts had 177 timeouts in 2,514 hints before, and none in 6,381 after.

**Failed attempt.** Letting any hint since the fence stand for this one [dropped confirmed ones](abandoned-hint-drops-confirmed-hint.md).

**Cost of fences.** A hint is stored for one to two minutes, however short it is, and counts toward a shard's limit of 65,536 hinted accounts. Beyond that, a hint gets a retryable error.

**Tests.** `TestEqualConcurrentHintsNeedFewAttempts`, `TestDifferentConcurrentHintsNeedFewAttempts`, `TestAbandonedHintThatCommitsDuringALaterOneIsReplaced` and `TestHintWithAFenceThatWasNotIssuedIsNotPosted`.
