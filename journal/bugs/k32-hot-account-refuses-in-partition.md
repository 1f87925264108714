# A funded hot account refused debits in a ten-minute partition

**Found** in the journal of rights placement: 3 of 24 seeds left about 1% of the debits unconfirmed, for an unknown cause, and the test pinned seed 1.

**Cause.** A trace of seed 5 showed that the region with the surplus still underestimated two others' demand by 30% after 30 s. An estimate starts at the origin's
component of the applied cut. In a new cluster that may not be a date yet, so the estimate began with a long time without debits.

**Fix.** An estimate starts over at the origin's first dated cut. After 30 s, the smallest share of seeds 1 to 24 was 0.84 times its region's expected demand in the
partition, with five seeds below 1. It is now 1.07. That costs nothing.

**Test.** `TestSharesOfAHotAccountInANewClusterCoverAPartition`, whose seeds 4, 5 and 9 fail without the fix.
