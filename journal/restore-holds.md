# Replays with tight balances, and the state of holds

## Problem

A replay had [reopened an expired hold](restore-repeats.md#expiries-that-are-lost), and the simulator could not have found it: its accounts
spent only their deposits, it accepted unpaid advances, and it replayed in an order of its own. It now also has three accounts whose debits
take their whole share, borrows rights, waits for expiries, restarts the isolated region in one run of four, and passes the record through
the code of `escrowdb replay`. It requires no listed write, the balances and held amounts of a run without the loss, and the right answer
to a capture of every unclosed hold. 39 of the first 60 seeds failed, in three ways:

| Failure | Seeds | Cause |
| --- | --- | --- |
| A capture of an expired hold was confirmed | 19 | The hold got its whole timeout again. |
| A capture of an open hold was refused | 17 | The restore had released it, after a summary or a lost opening of its payee. |
| A write was unfunded | 3 | Not traced in these seeds. With every fix but the advance below, other seeds fail in this way. |

## Deadlines

The replay could not keep a deadline, since a lagging timestamp looks like any other.

| Option | Outcome |
| --- | --- |
| Ask the surviving regions whether the lost one lagged | Rejected: that depends on restarts that they did not see. |
| The answer has `hold_deadline`, unless the date may lag | Chosen. A record that lacks the field errs on the late side. |
| Expire an overdue hold as it is replayed | Rejected on reading the code: every voided hold would read as expired, and every capture would show a negative release. |
| Reconcile the unclosed holds at the end | Chosen. The same step reopens the released ones. |

Without the field, the end of the timeout cannot be known. Such a hold expires on evidence, as before. An advance can hide that evidence, so an
unpaid advance for a debit after the deadline now counts too.

## Released holds

| Option | Outcome |
| --- | --- |
| Post the summarized hold as a new one, and release what each summarized capture took | Rejected: the captured money has left, so the whole amount may be unfunded. |
| Let the ledger sum the captures | Rejected: a summary leaves gaps in their sequence numbers, so it would scan the account's history in one command. |
| The command sends what the record's captures have left | Chosen. The ledger refuses while a payment of the period is unreplayed, and the command sends 0 if a follow-up has no known outcome. |

The reopened hold numbers its follow-ups from its stream offset, which is above every earlier sequence number. The first version
reopened a summarized hold whose expiry had survived, which 1 of 500 seeds found. A restored shard now also indexes an expiry by its hold alone.

## Advances for replays

An account with 100 places a hold of 100, voids it, and pays 100. If only that payment's credit survives, the restore debits the account, and
no order of replays funds the hold. Two transfers that go out and come back do the same. The shard now remembers the reconstructed debits, and
advances an unfunded replay at most the sum of those after its timestamp. So a missing deposit is still reported for any later write.

The advance was first tried only when a proposal found the share too small. With a credit still pending, that shortfall exceeded the limit, and the leader's
next proposal was the refusal. A later write then took the money. The simulator found it with late captures, and the advance now also precedes a refusal.

## Order

Two more cases came from reading the code. The command replayed one region's writes after another's, and a node did not let a debit wait for a
capture, whose request names no payee. In both a later debit can take the money of an earlier one, and a cycle or a hold then stays unfunded.
The command now ends a region's batch where a write depends on another region's, and a debit waits for the earlier captures of its batch.

## Late expiries with wrong clocks

21 of 10,000 seeds of e018bb0 failed after the replay: 18 confirmed a capture after the hold's timeout, and 3 still held its amount. A clock
step can outlast the fault phase, and in all 21 no majority of the regions had right clocks. One wrong region of two is enough. In the 18, the
hold's answer had no `hold_deadline`, so the restore or the replay restarted its timeout, as documented. The check had assumed that only a
restart in isolation causes that. In one seed of another commit, all clocks had been 49 s ahead and were corrected. Timestamps were still 35 s
ahead, and so was the deadline of a new hold, which expires by the agreed time.

| Option | Outcome |
| --- | --- |
| Expire such holds by the hybrid logical clock | Rejected: other regions raise it, so a hold with a lagging date would expire early. |
| Correct the clocks before the region is lost | Rejected: restores without agreed time would be untested. |
| Accept any delay without a right majority, or if a wrong majority has dated the hold ahead | All 22 seeds passed with the same product code. A review found it milder than the guarantee. |
| The same, but a hold that is dated ahead may be late only by that lead | Chosen. A run waits for the expiry if the lead is at most a minute. |

The check also became stricter. A hold whose `hold_deadline` is not after the start of the restored clocks must refuse a capture in every run,
also after a restart in isolation.

Seed 128 of `9a68b4ea` confirmed a capture 5.5 s after a hold of 2 s. One of its two regions had restarted while the other's clocks were wrong, and was already
isolated when the simulator repaired them. So it never had an agreed time, no answer had a `hold_deadline`, and the replay restarted the timeouts, as documented.
The check had assumed that a repair reaches every region within 1 s. It now accepts a late expiry after a repair only for a hold without a `hold_deadline`, which is stricter,
and only if the hold or the isolation came within that second. A scenario with this order of events failed in 9 of 12 seeds before, and in none after.

With only clock faults, kills, long partitions and restores, 6 of the first 223 seeds then ended with a capture or adjustment that had no final answer in the isolated region.
Four were a defect. A leader without an agreed time allows for the least lag of its dates behind the wall clock, and that lag was negative while the clock was behind. Once the clock
was corrected, every hold of that leader counted as overdue until the heal, also a new one. The lag is now at least 0. In one seed the region's own clock was ahead, and in the last
a hold of 2 s stayed overdue for over 30 s after a restart in isolation. The guarantee allows both, but the workload cannot wait for the heal.

The simulated operator first corrected a clock that was ahead, which left the last seed failing. A review by a model that had not written these changes found two gaps:

| Gap | Now |
| --- | --- |
| The correction accepted the error for any hold, overdue or not, and counted as a repair, which excuses late expiries. | The run fails unless a clock of the region has reached the hold's deadline. The client then voids the hold, and the clocks stay wrong. |
| After a repair, a hold without a `hold_deadline` was allowed never to expire. | It may be late by the cluster's age at the end of the replay, which bounds the restore's postponement. |

## The rules at b49466a

No record has the expiries, so `escrowdb replay` ends by reconciling each hold that no void or final capture has closed:

| The hold | Result |
| --- | --- |
| Is past the `hold_deadline` in its answer, or in that of its last adjustment with a `timeout` | It expires. |
| Was voided or released by the restore | What its adjustments and captures have left is held again, as a second `hold` change with the same ID. It stays released if a follow-up of it is listed as a problem, and is `ambiguous` while its shard has unreplayed payments. |
| Any other | It stays open until that deadline. |

An answer has no `hold_deadline` if it is from an earlier release, or from a region that did not know the time.
Nothing then tells when the hold's timeout began:

- It expires if a refusal with `hold_expired` proves that, or a confirmed debit after its timeout that needs its money.
- If the restore released it, and its timeout had passed by the record's last timestamp, it stays released.
- Otherwise it gets its whole timeout again, so it expires late.
