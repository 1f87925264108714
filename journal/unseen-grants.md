# Counting the grants that a borrower has not seen

## Problem

A region with one shard down makes no cut, so it applies no grant, but its other shards keep asking. A lender forgot a grant after 3 s and
granted again. In `TestStalledBorrowerDoesNotDrainItsLenders`, debits of 150,000, one at a time, moved all 1,000,000 rights within 30 s.

## Options

| Option | Result |
| --- | --- |
| The borrower stops asking while its cuts are paused | Not built. It needs a timeout for "paused", and a borrower that only lags by over 3 s drains the lender too. |
| Sum the unseen grants from the account's history | Not built. It needs no state, but reads 3,000 postings per second of lag for a hot account, for each request. |
| Keep grants until the borrower's marker covers them | 300,000 to 600,000 rights move, since clients retry and several debits wait at once. |
| That, and nothing more for an account whose last answer is unseen after 1 s (kept) | 150,000 rights move. |

The list is a leader's memory, so a new leader, or one that has dropped grants beyond 65,536 for a peer, cannot count them all. It keeps a floor
instead, and ignores requests from a borrower whose cut is below it. Such a borrower could not apply a new grant before it passes the floor.
The price is that a borrow which meets a leader change at its lender waits for its next request, at most 400 ms. That was not measured.

A wrong guess for the 300,000 was that a debit outlives its timeout by 25 ms at the leader. Spacing the debits made it 600,000, which showed the retries.
