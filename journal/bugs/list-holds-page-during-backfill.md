# A later page of `ListHolds` was wrong during a backfill

**Found** by a model that did not write the code, testing reads during a catch-up. The page showed a hold without its captures, and omitted an open one.

**Cause.** Only the first page required a complete history. With a gap in a hold's captures, the scan fell back to the hold's initial state.

**Fix.** Every step of every page requires it. The fallback stays, since a restore's summary leaves permanent gaps.

**Cost.** Later pages get a retryable error during a backfill, like the first.

**Tests.** `TestEveryPageOfHoldsRequiresTheWholeHistory`.
