# An overdrawn account in three regions refused no debit

**Found by** a model that did not write the code, testing the fix of [false refusals](false-insufficient-funds.md), which had caused it. Each region debited
an account at twice the rate of its credits. From 10 debits/s on, none was refused while the load ran: half timed out, and the others took 6 s.

**Cause.** A credit and the waiting debit that spends it are two postings. The drawdown assumes that the barrier started between the two, in every
peer, so it always covered one debit. The fix's own measurement had shown the direction, and was accepted as a cost.

**Fix.** A debit may take effect at any instant since its arrival, so such a credit never has to raise the balance. Only the debit's region knows when
it arrived. From cluster version 5, a shard whose barrier has failed therefore asks its peers by how much they can have raised the balance (`borrow/balance_bound.go`).
Each answers from a log of the account's last 3 s, which it keeps, with a watch, only while it is asked.

Two more steps were needed:
- With mixed amounts, rights sit in fragments, and that bound stayed too high. It now falls by each older debit that is confirmed and is no larger. If
  the balance had covered the debit throughout, that one could have taken effect earlier, so by induction some valid order refuses it.
- At 1,500 credits/s, every cut showed credits without their debits, and the ledger's own check of the live balance undid the refusal. A new command carries the proof.

A first version took a stream's timestamps for ordered, but a transfer's credit keeps that of its debit. It gave negative bounds in the new test.

Queries in messages of their own tripled a link's messages in `TestThinAccountsWaitForLocalCredits`, so they travel with the batches. That test has its original limits again.

**Not built.** Holding back the peers' debits only lets their credits add up. Holding back credits would delay deposits.

**Cost.** One query per round trip and contended account. Transfers to such an account wait for its shard in every region. A refusal has no
`amount_limit` if the live balance covers it again. With mixed amounts, a small debit that the balance may cover can still wait for seconds behind others. Until `cluster upgrade`, the bug remains.

**Result.** In the reproduction, at 10, 50 and 1,000 debits/s per region, no debit timed out, and the median refusal took 0.27 to 0.36 s, on a loaded machine.

**Tests.** `TestOverdrawnAccountOfAllRegionsRefusesItsExcessDebitsPromptly` and `TestActivityLogBoundsTheRiseOfABalance`.
`TestDebitIsNotRefusedOnAMixOfOldCreditsAndNewDebits` fails if the peers' answers are ignored.
