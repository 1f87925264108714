# Reads of an account with many freezes deposed its leaders

**Found** by a model that did not write the code, testing the SDK. 20,000 reads of an account with 64 freezes caused seven elections, and stalled other deposits for 10 s.

**Cause.** Each read looked up every freeze, and its response has about 9 KB. A leader served thousands of them in one turn.

**Fix.** A leader caches the description of each freeze. Reads of accounts with more than two freezes queue, and each tick starts those of 1,024 freezes. A snapshot enters the budget for history reads after 256
freezes. A limit on time would not do, since most of the cost is the encoding, in later turns.

**Cost.** A shard answers at most 3,200 reads per second of accounts with 64 freezes.

**Tests.** `TestReadsOfAnAccountWithManyFreezesArePaced`.
