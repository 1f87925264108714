# A bulk of freezes stalled other clients' deposits

**Found by** a model that did not write the code, freezing 500,000 accounts with one `Submit`. Another client's deposit took about 3 s.

**Cause.** Every freeze was admitted, up to 131,072 per node, and counted toward the limit. So every other write was rejected until the bulk ended.

**First fix.** 512 freezes in flight bypass the limit, and do not count toward it. Further ones compete like other writes. The longest deposit still took 0.6 to 2.0 s.

**Second cause.** The competing freezes filled the limit, and also the 128 slots that a light load of writes may always use, so deposits were still rejected, and backed off. The limit also starts at 131,072,
so the first burst queued whole. In a cluster of several regions it would never fall, since it ignores writes that wait for another region.

**Second fix.** Freezes do not count toward those 128 slots, and a node has at most 4,096 in flight that are younger than 600 ms. On three shared cores, the longest deposit took 169, 188, 179 and 203 ms,
against 983, 562 and 1,075 ms before. The two changes were not measured apart.

**Cost.** During a bulk of freezes, a single freeze can get a retryable error on that node. The bulk took 5.3 to 7.3 s, against 4.8 to 6.1 s. Their wait for other regions [no longer counts](freeze-limit-fails-bulk-across-regions.md).

**Tests.** `TestBulkOfFreezesCompetesBeyondItsReserve` and `TestBulkOfFreezesIsBoundedAndRejectsNoDeposit`.
