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

## What stands in the way

The limit is missed by 0.16 to 0.41 in the simulator, and by 0.11 with three regions. A refusal needs proof that all regions together had too little at one instant, which takes over a second for the largest debits, and the order is strict again meanwhile.
