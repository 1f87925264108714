# A bulk of freezes stalled other clients' deposits

**Found by** a model that did not write the code, freezing 500,000 accounts with one `Submit`. Another client's deposit took about 3 s.

**Cause.** Every freeze was admitted, up to 131,072 per node, and counted toward the limit. So every other write was rejected until the bulk ended.

**Fix.** 512 freezes in flight bypass the limit, and do not count toward it. Further ones compete like other writes.

**Cost.** During a bulk of freezes that overloads a node, a single freeze can get a retryable error there.

**What remains.** The reproduction passed after the fix, but showed the bug again in two later runs: the longest deposit took 2.0 s on a loaded machine, and 1.3 s
beside seven other reproductions, with no election. The cause was not isolated, and no deterministic test shows it.

**Test.** `TestBulkOfFreezesCompetesBeyondItsReserve`.
