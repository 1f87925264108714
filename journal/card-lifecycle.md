# Adjustments, excess and split captures, and voids of missing holds

## Problem

A hotel could not raise, lower or extend a hold. A tip or a late presentment was refused although the money was there, a capture could
pay no fee, and a reversal that overtook its authorisation left the late hold locking the money. All of it had to stay one commit within
local rights, add no work to plain holds, and survive a restore. The options below were compared by reading the code; only the chosen ones were built.

## One signed amount

A raise, a lowering and an excess all move money between the share and the held amount, so each follow-up stores one signed `Drawn`. A positive
one goes through the check of an ordinary debit. Freezes, reserves, borrowing, watched refusals and net changes therefore needed no case of their
own. The borrower asks only for that part, which it learns again from each proposal, since the hold may change while the debit waits.

A hold's totals travel in its [last follow-up](holds-and-refunds.md), and only once it has an adjustment or an excess. Other holds keep their bytes.

| Question | Chosen | Rejected |
| --- | --- | --- |
| An adjustment's amount | The new total, captures included | A difference: a replay could not skip one that a later one has replaced |
| Its timeout | From the adjustment | From the hold: the caller would need the hold's date |
| An excess after a void or final capture | Refused | Confirmed: it would pay a reversed or twice-presented authorisation |
| A capture's `payees` | The whole amount, with the hold's payee among them | Fees only: a caller who lists all payees would pay twice. Any payees: one who lists only the fee would release the sale |

## A new deadline

Open holds are a B-tree of (deadline, stream offset), and a clock jump postpones ranges of offsets. Under the hold's offset, an extension
would get the postponement of the hold's date, not of its own. So an adjustment with a timeout replaces the entry by one with its own offset.
An expiry then starts from that adjustment, and never reads the hold, which may be archived or summarized.

## The void that comes first

| Option | Outcome |
| --- | --- |
| The void is follow-up 1, and each hold looks for one | Rejected: one more index lookup for every hold. |
| A set of voided IDs in memory | Rejected: it grows with history. |
| A refusal without a body under the hold's ID | Chosen. The idempotency lookup finds it at no cost. |

The late hold stores a second refusal with its body, so a support agent sees its amount, and another body is a conflict.

## Restores

- **Surviving credits.** A restore took a capture's credit as proof of the hold's payee and of a lower bound of its amount. A fee, an excess and a raise
  break both. Reconstructing parts of adjusted holds would have made every replayed adjustment reason about later captures. Instead such a credit carries a bit,
  and the restore debits the share and leaves the hold alone. The capture's replay then settles the hold, in the original order. The cost is an advance
  until the replay, where the hold has the money. With a tight balance only a replay completes it, not a plain retry.
- **A lost extension.** The hold expires right after the restore, so the replay reopens it. A second expiry needs its own `change_id`.
- **Order.** An unfunded raise is replayed after later adjustments. The hold stores the original timestamps of its amount and its deadline, and
  an older replay changes neither. The same field keeps a second `escrowdb replay` from expiring a hold that was extended since.
- **Summaries** can hide the adjustment that replaced a B-tree entry, or the hold of one that survives. The restore now voids until the entry is gone.
- **A payee's key** in an expired hold may belong to another account after a restore, and a late capture would credit it. The restore voids such a hold too.

The simulator's restore phase draws all of these with tight balances, and compares each open hold's totals after the replay. 700 of 700 seeds passed with
`--faults restore`; they had 563 late captures, 1,943 late holds and 442 summarized periods. Five planted bugs were caught by seeds 2 to 11.

## Speed

`scripts/bench-dev.sh --accounts 200000 --duration 10s` on 32 AMD EPYC cores that ran nothing else, five alternating runs each. The later commit
also has the other changes of that day. Each cell is the median and the range.

| Workload | Commit | CPU per payment, µs | `local_p99_ms` | `on_time_share` |
| --- | --- | --- | --- | --- |
| `peak`, 60,000/s | `fe186d3` | 234 (228 to 247) | 9.6 (7.9 to 34.1) | 0.9860 (0.9743 to 0.9861) |
| | `7f31843` | 239 (232 to 239) | 9.6 (9.3 to 9.8) | 0.9859 (0.9858 to 0.9863) |
| `card`, 30,000/s | `fe186d3` | 278 (274 to 284) | 10.8 (9.0 to 12.8) | 0.9922 (0.9920 to 0.9924) |
| | `7f31843` | 283 (279 to 284) | 11.1 (10.7 to 17.7) | 0.9923 (0.9887 to 0.9925) |

The CPU medians are 2% higher, within the earlier range, and equally so in `peak`, which has no holds. Four noisier runs at `0d50caa`, before the index read
only the sequence number, had `card` 5% higher.

## What failed

A replayed capture of a hold that a summary hides took the next sequence number. That could be a number of the gap, and lead the doubling search
to a surviving follow-up that still showed an open hold. The next capture then made the held amount negative, which stops every replica. The defect
predates adjustments, which make such long sequences common. Reading the code found it, and 700 seeds did not. Such a capture now takes no number.

Making a capture's `amount` optional let the OpenAPI document accept a capture without `amount` or `payees`; its agreement test found that.
`openapi-typescript` does not enforce the `anyOf` that now states it.

A capture's credit decodes its `Progress` once more than before. Reading only the sequence number for the index removed one decoding on every replica.

## Ending a hold that has expired

`allow_excess` made an expired hold chargeable, but three paths still took an expiry as the end. Reading the code found the last two.

| Path | Before | Now |
| --- | --- | --- |
| A void after the expiry | Refused, so nothing could prevent a late capture | With `allow_missing` it is confirmed, and releases 0. A plain void keeps its released behaviour. |
| The replay of a lost void, after the hold has expired for lack of it | Only recorded, so a capture could follow a confirmed void | Applied |
| A summarized void or excess capture of a hold that had expired earlier | The restore closed only open holds, so a second presentment was paid | Its replay voids the hold, whose state is then `unknown`. |

A hold's `captured` saturated at 2^63-1. Wider totals would have changed the API's types for a case that no currency reaches, so a capture beyond that is refused.
