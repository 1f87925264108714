# Payday

## Problem

In `payday`, employers in one region pay nearly empty accounts in all. A credit stayed for 5 s where it arrived, so the payee's next purchases at home borrowed: 0.885 on time on a dev cluster.

The delay is right for a deposit, which shows where the customer is. A transfer shows only where the payer is. But some applications do spend a transfer where it arrived, as `payee` does.

## Options

| Option | Result |
| --- | --- |
| Return every transfer's credit at once | Not run. In `payee`, each spend would race with the return of its rights. |
| **Return it at once, unless 5% of such credits are followed by a debit in that region within 5 s** | Below. It reuses the model that judges reads. |

The review at once replaces the one after 5 s, and its grant must still be worth its cost.

## Result

The simulator, five regions, 15,000 accounts, 1,000 payments/s for 20 s, one seed. The shares include the salaries, which are half of `payday` and always local.

| Workload | On time before | After | Grants before | After |
| --- | --- | --- | --- | --- |
| `payday` | 0.9755 | 0.9852 | 7,460 | 8,515 |
| Its balances without salaries | 0.9605 | | 2,385 | |
| `retail` | 0.9883 | 0.9884 | 3,141 | 3,324 |
| `peak` | 0.9882 | 0.9887 | 3,081 | 3,284 |
| `merchant` | 0.9869 | 0.9873 | 3,196 | 3,404 |
| `payee` | 0.9401 | 0.9401 | 2,594 | 2,594 |

Without the salaries' own share, `payday` rose from about 0.945 to 0.967, which is above the same balances without salaries. The earlier runs do not count the returns of their last 5 s.

On a dev cluster of three regions, at 10,000 payments/s on 150,000 accounts, purchases had 0.942 before and 0.962 after (one run each, on a loaded machine).

With later code, two seeds of `peak` at the simulator's settings above had 0.9882 and 0.9883 before, and 0.9887 and 0.9887 after.

## Against the same balances without salaries

`TestSalariesMakeNoPurchaseLessLocal` counts only the payments other than salaries, at the same rate in both runs. With three regions they have 0.9654 with salaries and 0.9586 without, and with five 0.9686 and 0.9577.
So the remaining borrows come from the low balances, not from the salaries' rights.
