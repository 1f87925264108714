# Open holds, refunds and the amount behind a refusal

## Open holds

Memory has only the region's own open holds, by deadline and without their accounts.

| Option | Result |
| --- | --- |
| An index by account of all regions' open holds | Not built. Every hold would cost memory and time in every region, and images and net changes would have to carry it. |
| Walk the account's whole chain | Not built. It reads all history. |
| Walk backward until the holds that were found add up to the account's held amount | Chosen. It stores nothing, and reads no posting of an account that holds nothing. |

The walk reads every posting since the oldest open hold, so a busy account with an old hold gives empty pages first.

A hold that closes between two pages would keep the sum from ever being reached. So the page token fixes the end of the chain, and a
page steps back over the later follow-ups of each hold. 60 simulator seeds did not catch the removal of that step; a scripted run does.

## Refunds

A refund is posted on the payee's account, and is already indexed by its payment and a sequence number. The gateway reads them payee
by payee. They have a route of their own: their number is unbounded, and `GetPayment` is also the lookup that every refund and many
retries make, which must not wait for up to 32 other shards.

## Refusals

The balance at the time of a lookup does not explain an earlier refusal. Nor does a statement, which lacks holds and rights, and
includes credits that had not arrived. So from cluster version 4 a refusal stores the amount that was exceeded, in 8 bytes or more.
Confirmed postings are unchanged. The field has the format of a hold's progress, so it needs no new flag.
