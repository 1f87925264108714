# Rights that move back and forth

## Problem

Each region finds an account busy at a different debit, so only some estimates include the last debits at home. One region then grants rights
away and another grants them back, with every debit.

Random traffic did not reproduce it: in 30 simulated runs of 40 s, at most 1.11 times the balance moved. The pattern from
[the independent check](independent-check.md) did: 9 to 20 debits at home, 50 ms apart, and then 80 debits of 1 in ap, 0.6 s apart.

## Options

- Equal estimates need equal starts, and so reads of the history at every new leader. Not built.
- One deciding region needs messages, and another rule in a partition. Not built.
- **A region retains what it was granted**: the grant is the other region's opinion. What it retains falls by 1/64 with each debit, since debits dilute the difference.

The table has the amount granted, in balances, as the worst of 12 seeds. `busy` is `on_time_share` with seed 201 of `TestComparePolicies`.

| Retention applies | Debits of 10 at home | Of 1,000 | Of 10, balance 30,000 | Of 1,000, balance 60,000 | Random regions and amounts | `busy` |
| --- | --- | --- | --- | --- | --- | --- |
| Never | 10.58 | 22.15 | 14.87 | 16.69 | 1.53 | 0.9997 |
| Always | 1.03 | 1.46 | 1.23 | 1.19 | 1.27 | 0.9967 |
| Unless a region is below 75% of its floor | 1.03 | 1.46 | 1.23 | 1.52 | 1.27 | 0.9996 |
| Unless one is below 40% | 1.03 | 1.46 | 1.23 | 1.19 | 1.27 | 0.9991 |
| **If the balance covers 60 s of demand** | 1.03 | 1.46 | 1.23 | 1.19 | 1.27 | 0.9997 |

The balance is 1,000,000 unless stated. Moving the rights once takes 0.4 to 0.9. Always retaining made ten times as many debits of `busy` late, whose accounts
run dry. It changed `hot` by at most 0.0004, and `inflow` and `thin` not at all, in three seeds.

The first disagreement still costs one grant each way. An account with under 60 s of demand left can still bounce.
