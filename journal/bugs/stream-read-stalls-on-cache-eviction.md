# A read of a stream never completes with a small cache

- **Found by** the simulator, with seed 73 and a small archive cache.
- **Symptom.** A restore got no chunk of a peer's archived stream within 30 s.
- **Cause.** The chunk spanned more segments than the cache held, and each attempt evicted the start of the last.
- **Fix.** The operation keeps a working set, as in `catch-up-stalls-on-cache-eviction`. That seed passes with only this change. It was not shown on real processes, whose cache is far larger.
- **Test.** `TestStreamReadCompletesWhileTheCacheEvictsEveryPage`.
