# 250 concurrent statement pages took 0.9 to 1.7 GiB

**Found by** a model that did not write the code, on real processes.

**Cause.** A page kept up to 1,001 decoded records between its steps, each of which retained a buffer of at least 4 KiB. The shard advanced 256 pages in turn, so all were nearly full together.

**Fix.** A page copies the records that it keeps. Of the pages above 100 entries, eight per shard take turns, and the others wait before their first step. Other reads do not wait for those. The report's script now adds 27 MiB.

**Left.** A page that waits for the archive keeps its copies, and does not count toward the eight, so that an outage of the store blocks no other page. With 1 KiB of metadata on each entry, 256 such pages are
about 430 MB per shard, by calculation. Pages of the feed have their own limit of 2 MiB each, and none together.

**Tests.** `TestOnlyAFewLargePagesRunAtOnce` and `TestCloneOfARecordRefersToNoBuffer`. **Cost.** Up to eight allocations per entry. Eight first statements of very long accounts delay the other large pages of their shard.
