# Planning a replay's forwarding

**Problem.** No client has a record of a forwarding transfer. The [first design](bugs/replay-forwards-to-later-successor.md) forwarded an account's whole share between the replayed writes, and kept it back by a growing list of
exceptions. Testers found [ten ways](bugs/replay-forwards-between-writes.md) in which that lost a confirmed debit, passed a freeze or created money. Its random test had missed them, since it compared only the sum of the balances.

## Decision

Apply all writes first, and then forward once.

| Step | File in `internal/operator/replay` |
| --- | --- |
| Read each closed account's funds, closures, freezes and credits since the lost period began. Give the replayed postings their recorded timestamps. | `account_history.go` |
| Run the credits through those states in timestamp order. An account's debits take its earliest money, so they need no timestamps. A surviving forwarding transfer takes that of its own closure. | `forwarding_schedule.go` |
| Cover the remaining debts by a maximum flow over the closures that the region may have used. The lost transfers are a feasible flow, so a complete record leaves none. | `forwarding_plan.go`, `restriction.go`, `flow.go` |
| Post the difference between that plan and the transfers of earlier runs, in either direction. | `closure.go` |

The same plan, with the unfunded debits as further deficits, gives each of them its `returning_amount`, and so its advance.

- **A transfer is an ordinary replayed write** with a reserved ID. That gives it idempotence, retries, borrowing and a result of its own, also in a draining region, and changes no rule of the ledger.
  Its number counts up from the restore's timestamp for each payer, so the next run recognizes it.
- **The flow has a node for each deadline of an account**, not only for the account. Otherwise a credit after a known freeze could follow the closure before it.
- **Its edges have ranks.** Money that the opening would forward anyway comes first, then a passage of a freeze or closure that the region may not have applied, and then the cancellation of a scheduled transfer, which only a race explains.
- **Another region's write stops the forwarding at its timestamp, but starts it only if the lost region had applied it.** Otherwise a closure or an unfreeze from the outage would move money that the dead region never moved.
  Regions that were lost together count as connected, unless the answer lists one as `pending`.

## Options

| Option | Verdict |
| --- | --- |
| A ledger command for an exact amount, with a compare-and-set | Not built. The share has an ABA problem along chains, and the posting count of a busy account changes all the time. |
| Forward only under earlier closures, and leave the rest to the opening | Not built. A chain needs the present closures too, and a first run with an incomplete record would still move money for good. |
| No reversals | A first run that lacks a debit of the closed account then forwards its money, and the complete record leaves that debit `unfunded`. The planted bug `replay_reverses_nothing` shows it. |
| Assign the deficits greedily, as before | `TestPlanCoversDeficitsThatCompeteForAnAccount` has a case that this leaves unfunded. |

## Wrong guesses

The random test found each of these in the new code.

- An unfunded hold counted as spent if it outlasted its account's last debit. But on a closed account, its expiry funds the successor. A hold that is overdue at the restore now counts as released. One seed of 300.
- An unfunded capture counted as covered by its hold, although the restore had released that, and an earlier run had forwarded the money. One seed of 3,000.
- Only transfers since the last restore counted as a replay's. If a second restore kept a part of them, the rest followed a later closure. Three seeds of 300, once the test drew such a loss.
- Surviving forwarding transfers counted as debits of the earliest money. But a restore can repair one whose earlier siblings are lost. Four seeds of 3,000.
- The transfers were ordered by their closures, which is wrong after concurrent ones. One then borrowed from another region, and a second run planned from other shares. They now follow a depth-first order.
- All cancellations had one rank, so the flow could cancel a certain transfer instead of one after a partition between two lost regions. Each of these two failed one seed of 500.
- A transfer could still overtake the credit that funds it, and borrow. It now passes the credit barrier first. One seed of 3,000.
- The test assumed that all forwarding ends within 0.5 s. The account that has kept the money of a cycle notices its end up to 1 s later, so a further closure overtook it. The replay had inferred and listed the right transfer.

## Cost

Times were not measured. An ordinary payment is not affected.

- Each run makes one more call for each shard, also without closures. With closures, it makes one for every 32 changed closed accounts and successors in each region, and one for every further 128 postings of an account.
  It repeats that in each round that funds debits.
- A debit that needs forwarded money gets an advance and a repayment, which are two more entries of its account.
- An account whose last four closures all follow the start of the lost period is read back to its opening.
- `ReplayWrites` has `closed_account_query` and `is_forwarding`, and rejects the `share_forwarding` of the previous release's command.

## Limits

- What no debit has spent follows another region's concurrent freeze or closure; see [K6](bugs/k06-replay-is-not-exact.md).
- By reading, not reproduced: an expiry after the record's last write follows the present state, since the region may have been down by then. A second restore that summarizes a replay's transfers makes them credits of its own time.
  The plan counts a released hold as reserved for an unfunded capture above it.
