# A clearing account that stays overdrawn

## Problem

In `clearing`, every region credits and debits one account, and the credits are 90% of the debits. Its debits had 0.32 on time on a dev cluster. The excess waits a round trip or more for its refusal, and
meanwhile took each new credit, oldest first. So the queue never emptied, and nearly every debit was paid late.

## The limit

A model with five regions and 3,000 postings/s gave each region the true balance at once. It paid a debit from the local share within 18 ms if it could, refused it if the balance had been too small, and otherwise
paid it late. It had 0.96 on time, and refused 2.4% of the debits. That is what instant knowledge allows one policy, not a proven bound.

## Options

The simulator, five regions, that account alone at 3,000 postings/s for 10 s, seeds 1 to 3. Half of the postings are credits, which are always on time, so the debits' share is derived.

| Who gets a new credit | All on time | Debits, about | Timeouts |
| --- | --- | --- | --- |
| The oldest debit, as before | 0.684, 0.635, 0.632 | 0.33, 0.21, 0.20 | 1, 28, 116 |
| Debits under 18 ms old | 0.947, 0.939, 0.930 | 0.89, 0.87, 0.85 | 42, 220, 351 |
| **The same, until the oldest debit that the rights cover has waited 1 s** | 0.904, 0.790, 0.796 | 0.80, 0.55, 0.56 | 6, 26, 104 |

The second row starves large debits: the balance covers them, so they cannot be refused, and the credits never reach them. A late answer is better than none, so the third was chosen.
With credits equal to the debits it had 0.9998, against 0.9981.

On a dev cluster of three regions, with `clearing` at 12,000 payments/s, its debits had 0.304 before and 0.846 after, without a timeout (one run each, on a loaded machine).

## Small debits pass an overdue one

Debits up to twice the mean are about 88% of the count and 58% of the volume. So they can keep their priority, and still leave credits for the old ones.
`TestMeasureClearing` counts the account's debits alone, 18,000 per run. Cells are `on_time_share` and the number of attempts that timed out.

| Once the oldest covered debit has waited 1 s, recent debits pass | Three regions, seeds 1 and 2 | Five regions, seeds 1 and 2 |
| --- | --- | --- |
| Not at all, as before | 0.914, 0; 0.858, 0 | 0.727, 14; 0.573, 61 |
| All | 0.919, 1; 0.917, 6 | 0.873, 66; 0.869, 316 |
| Up to the mean | 0.914, 0; 0.893, 5 | 0.826, 42; 0.797, 136 |
| Up to twice the mean | 0.918, 1; 0.911, 0 | 0.866, 36; 0.858, 280 |
| Up to three times the mean, and old debits leave one mean unspent | 0.929, 0; 0.924, 4 | 0.902, 117; 0.898, 492 |
| Up to three times the mean, falling to 0 in 0.5 s | 0.919, 0; 0.891, 0 | 0.790, 19; 0.674, 77 |
| **Up to twice the mean, falling to 0 in 1 s** | 0.918, 0; 0.909, 0 | 0.816, 21; 0.722, 90 |

Over seeds 1 to 5, the last row raises the mean from 0.885 to 0.910 in three regions, and from 0.605 to 0.748 in five. There the timeouts rise from 0.24 to 0.37% of the debits. It was chosen since a fixed limit
would starve a large debit on an account whose other debits are all equal. Lending no idle rights, and counting the wait of uncovered debits too, only moved along the same curve.

## What stands in the way

A tenth of the volume must stay unpaid, and the largest debits that make up that tenth are 1.1% of the count. So a policy that could refuse none of them would have at most 0.989. The model with instant knowledge reaches 0.96. The policy is
0.05 below that in three regions, and **0.21 below it in five**.

Every variant that has more debits on time in five regions has more timeouts. A debit is on time only if its region has a remainder. But the remainders of five regions, with the rights in flight, probably exceed the debits
that must go unpaid, which start at six times the mean. Those can then be neither refused nor paid. A strict order empties the remainders, and so allows the refusals, but makes the small debits late.
