# Closing an account

**Problem.** An account could only be frozen. Emptying it took a read and a transfer that borrowed every region's share, so it failed in a partition, and every later credit or ended hold stayed behind.

Only a region may reduce its own share, and a cut-off region must be able to close an account. So no single write can empty one, and two closures can always be concurrent.

## Decision

A closure is a posting that names the successor. Each region's leader then [forwards](#the-rules-in-full) that region's share.

- **A forwarding transfer is an ordinary debit and credit.** Cuts, net changes, statements, the feed's consumers and the repairs of a restore needed no change. Its name, which no client can use, is all that marks it,
  and survives in either half. It counts as no payment, since a summarized period would otherwise wait forever for a replay that no client has.
- **The closure stores the successor's ID, not its key.** A restore can give a lost opening another key, and a split another shard.
- **The latest closure holds**, as for rights regions. That also gives an operator the way to correct a successor, without another operation.
- **Every replica keeps the set of closed accounts with a local share.** It changes where a share does, also in the fold of a net change, so a new leader scans nothing. An open account costs one test of a bit in its row.
- **A successor must be open.** Closures along a chain therefore get later, unless they are concurrent. A leader follows successors only while their closures are earlier than its own, which is one lookup in the usual case,
  and finds itself again only if its closure is the latest of a cycle. That account keeps the money.
- **The token needs `payments` and `freezes`.** With either alone, an existing token would have gained the other's power.

## Options

None of the rejected ones was built.

| Option | Verdict |
| --- | --- |
| The state machine forwards in the entry that brings the credit | It saves the 19 ms. But it needs the successor's key and shard in replicated state, cannot see a cycle, and would issue credits while a split drains the streams. |
| Credit the successor directly, at the payer's shard | The payee table is immutable, and the closed account's statement would lack the payment. |
| The earliest closure holds, and later ones are refused | A confirmed closure could still lose to a concurrent one, and a wrong successor or a cycle would have no remedy. |
| A cycle annuls its latest closure | A confirmed closure would take debits again. |
| Annul any closure whose successor has an earlier one | It needs no walk, but also annuls concurrent chains, which are harmless. |
| A hop count in each transfer | A share is a sum, so money has no history to carry one. |

## Restore

Forwarding at once in a restored region is wrong: another region's closure can survive, and a lost debit that the region had confirmed without it needs the share. Forwarding only after the opening is wrong too: a
lost debit of the successor needs that money during the replay. So a closed region forwards nothing, and `replay` [plans and makes the transfers](replay-forwarding.md) once, after all writes.

The first design forwarded whole shares on request, between the writes. It rejected advances for the successor, since the record does not have the closures that survived in other regions. The command now reads those from the ledger.

## Which regions have applied it

A closure shares the [mechanism of a freeze](bugs/freeze-misses-reserved-transaction.md), which waits for earlier reservations. Markers are replicated state, so a follower's session read and a snapshot can list the regions too.

## Measurements

[Performance](../docs/performance.md#closures) has the medians. The worst of the three runs had 123 ms for a closure by JSON, 165 ms by the CLI, and 4.7 s for 100,000 accounts, with a p99 of 24 ms for other payments beside 10,000 closures. Forwarding ended within 10 ms of the
last reply in every run, so the rate is that of the closures, which wait for the other region in each batch. It was not measured on one-core machines.

In the simulator's one-core model, `peak` at 6,000 payments/s has the same output with and without closures in the code. `BenchmarkApplyTransfers` allocates 9,039 times per entry in both. Its times on a loaded machine, 937 to 1,188 ns per
transfer before and 866 to 1,008 ns after, show no difference beyond their noise.

## Checks

No client knows a forwarding transfer. The checker takes them from the feed, as writes that may have taken effect at any time after their closure was sent, and then applies every other rule. The feed's order also shows
the closure and the freezes under which its own region forwarded. 48 seeds under all faults had 1,489 confirmed closures, 1,837 debits refused with `account_closed`, and 4,663 forwarding transfers.

| Planted bug | First seed |
| --- | --- |
| `closed_account_pays`, `last_arriving_closure_holds`, `forward_frozen_account`, `forward_reserved_money`, `forward_around_a_cycle`, `every_account_of_a_cycle_keeps_its_money`, `image_drops_closure` | 1 |
| `closure_accepts_closed_successor` | 3 |
| `cut_splits_forwarding` | 4 |
| `replay_forwards_nothing` | 5 |
| `replayed_freeze_precedes_forwarding` | 7, until the replay also forwarded deficits, which hides it there. A scripted restore catches it. |
| `closed_region_forwards` | A scripted restore catches it. |

## Wrong guesses

- The first replay only forwarded after all writes. A lost freeze of the closed account then kept money that the successor had already spent.
- A closure at first passed the write window, which counts a write only from its proposal. A batch would have passed it as a whole during the lookups, so closures now share the limit of transactions.
- The checker at first gave a retired region's forwarding transfers to its successor, and then judged them by the order of that region's feed. Three of 20 seeds with a retirement failed for that.

## The rules in full

A [closure](../docs/closures.md) is a posting that names a successor, and the latest one of an account holds. Every replica keeps the set of closed accounts that have a local share and no freeze. The leader
takes 128 of them at a time, asks the successor's shard for its key and its own closure, and proposes a **forwarding transfer** of whatever share no transaction has reserved.
It follows the successors only while their closures are earlier, and forwards nothing if they lead back to the account. Closures share the decider's limit of 128.
