# An overdrawn account in three regions refused no debit (in part open)

Also covers `stale-bound-refuses-covered-debit`, `amount-limit-lacks-earlier-deposit` and `suspended-borrowing-starves-covered-debit`,
which its fixes caused, and `relayed-link-never-refuses` and `partition-never-refuses`, which they missed.

**Found by** a model that did not write the code, testing the fix of [false refusals](false-insufficient-funds.md), which had caused it. Each region debited
an account at twice the rate of its credits. From 10 debits/s on, none was refused while the load ran: half timed out, and the others took 6 s.

**Cause.** A credit and the waiting debit that spends it are two postings. The drawdown assumes that the barrier started between the two, in every
peer, so it always covered one debit. The fix's own measurement had shown the direction, and was accepted as a cost.

**Fix.** Such a credit does not count if the debit is proposed before it or in the same turn. Only the debit's region knows that. From cluster version 5,
a shard whose barrier has failed therefore asks its peers by how much they can have raised the balance (`borrow/balance_bound.go`). Each answers from a log
of the account's last 3 s, which it keeps, with a watch, only while it is asked.

At 1,500 credits/s, every cut showed credits without their debits, and the ledger's own check of the live balance undid the refusal. So a new command carries the proof.

**Failed attempts.**
- A stream's timestamps were taken for ordered, but a transfer's credit keeps that of its debit. That gave negative bounds.
- Queries in messages of their own tripled a link's messages in `TestThinAccountsWaitForLocalCredits`, so they travel with the batches. That test has its original limits again.
- For mixed amounts, a bound fell by each older debit that was confirmed later, since that could have taken effect earlier. The argument forgot reads and
  statements, which fix the order. Another model found within minutes that debits were refused after a large deposit, at a balance that had always covered them. The rule is removed.
  A debit that was held back now counts only from its last review, and never for less than the postings reach afterwards.
- A region stopped borrowing while its own credits exceeded the whole balance, since rights in flight keep that high. This cut the timeouts with mixed amounts
  to 13%, but starved a covered debit whose rights lay idle elsewhere. It is removed.
- A bound refused a debit before any barrier had passed, so `amount_limit` could lack earlier deposits. It now waits for the first one.
- A query was replaced after 450 ms, so none completed over a longer round trip. The last six are now kept.
- No query was sent while a peer was unreachable. It now goes to the others, and its bound yields `rights_unavailable` after the usual wait.

**Not built.** Holding back the peers' debits only lets their credits add up. Holding back credits would delay deposits.

**What remains.** With mixed amounts, each region keeps a remainder that is too small for its next debit. Their sum covers the smaller debits nearly always, so those
can be neither refused nor all paid. In the simulator, with amounts from one to three credits, 34% of the debits timed out at 150 debits/s.

**Cost.** One query per round trip and contended account. Transfers to such an account wait for its shard in every region. A refusal has no
`amount_limit` if the live balance covers it again. Until `cluster upgrade`, the bug remains in full.

**Tests.** `TestOverdrawnAccountOfAllRegionsRefusesItsExcessDebits`, its variants for a partition and a slow path,
 `TestDebitIsNotRefusedOnABoundFromBeforeADeposit`, `TestCoveredDebitBorrowsIdleRightsOfAContendedAccount`,
`TestAmountLimitOfAContendedAccountIncludesEarlierDeposits` and `TestActivityLogBoundsTheRiseOfABalance`.
`TestDebitIsNotRefusedOnAMixOfOldCreditsAndNewDebits` fails if the peers' answers are ignored. `TestOverdrawnAccountDecidesDebitsOfMixedAmounts` is expected to fail.
