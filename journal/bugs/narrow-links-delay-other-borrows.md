# Open: one region's narrow links delay the borrows between the others

**Cause.** A region's cuts depend on all that it has applied. If no link from a third region carries that region's write rate, the lender and the borrower get its
[net changes](../narrow-links.md) at different times. While the lender is ahead, the borrower cannot adopt the cut that has the grant.

On a dev cluster with two links of 4 Mbit/s, 7% and 16% of the borrows between the other two regions exceeded their timeout of 3 s.

**Failed attempt.** Without the drains, those borrows are fast only while both links lag by exactly as much. The simulator ran 36 borrows in 18 s, with one link at half of the write rate:

| The second link's bandwidth | With drains: borrows above 0.6 s; the slowest | Without | Worst lag with; without |
| --- | --- | --- | --- |
| The same | 6; 1.4 s | 0 | 4.3 s; 13 s |
| 1.3 times | 19; 2.4 s | 34; 6.6 s, and growing | 4.6 s; 13 s |
| 1.6 times | 22; 3.1 s | A borrow was still undecided at the end | 4.6 s; 13 s |

**Why it is open.** The region that is behind would have to take each net change from the one that is ahead, over their wide link. That was not built.

**Test.** `TestNarrowLinksWithoutARelayDelayNoOtherBorrow` is expected to fail.
