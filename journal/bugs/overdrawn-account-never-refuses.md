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
- A query was replaced after 450 ms, so none completed over a longer round trip. The unanswered ones are now kept.
- No query was sent while a peer was unreachable. It now goes to the others, and its bound yields `rights_unavailable` after the usual wait.

**Not built.** Holding back the peers' debits only lets their credits add up. Holding back credits would delay deposits.

**Mixed amounts.** Each region keeps a remainder that is too small for its next debit, and lent it to the others' older debits. That paid no more debits, but rights in flight count as balance, so none could be
refused. Now a region whose credits of the last 0.5 s cover its debit asks only for idle rights: a lender with waiting debits gives the least share that it had in that time (`borrow/idle_rights.go`). This changes only
who lends, and no proof of a refusal. The table has the percentage of timeouts in the simulator, seed 1, without the first and last seconds of the load. Three regions each credit 100, and debit twice as often.

| Debits/s | Amounts | Before | All rights to the oldest debit | No borrowing | Idle rights only |
| --- | --- | --- | --- | --- | --- |
| 600 | 100 to 300 | 66 | 92 | 29 | 24 |
| 150 | 100 to 300 | 67 | 82 | 16 | 25 |
| 150 | 100 to 1,000 | 65 | 88 | 8 | 8 |
| 60 | 100 to 300 | 64 | 79 | 8 | 9 |
| 30 | 100 to 300 | 24 | 67 | 2 | 7 |
| 15 | 100 to 300 | 0 | 0 | 1 | 1 |

A strict order of the debits across regions failed: all credits are then in flight to the oldest one, so fewer are paid, and the balance never falls.

**Overlapping queries.** A query tests one instant, and one per round trip missed most of those at which the balance was too low. While a bound has been too high for a debit, a query now follows every 25 ms.
Each is a proof of its own, as before. The table has the percentage of timeouts in whole runs of 6 to 30 s. Its last two columns are failed attempts on top of that, which pay the waiting debits in the order of their amounts.
The largest first helps only the first load, and added timeouts on accounts with transfers.

| Debits/s | Amounts | One query per round trip | Overlapping | Largest first | Smallest first |
| --- | --- | --- | --- | --- | --- |
| 600 | 100 to 300 | 24 | 21 | 13 | 35 |
| 150 | 100 to 300 | 22 | 14 | 19 | 25 |
| 150 | 100 to 1,000 | 8 | 3 | 4 | 6 |
| 60 | 100 to 300 | 8 | 3 | 4 | 10 |
| 30 | 100 to 300 | 8 | 1 | 3 | 5 |

**What remains.** The debits just above those that the local credits pay still time out, since the bound includes each peer's highest remainder. No rule decides them all while deposits are
confirmed locally. Let every debit have the amount A, and let clients keep depositing A/2 in regions whose share is below A/2, faster than a grant travels. The unspent deposits of two regions then cover a debit at every
instant, so no refusal is true. If the debits exceed the credits, not all can be paid. Only delaying deposits for several round trips would end that.

**`contended-debits-time-out-more`.** A model that did not write the code sent mixed writes to 12 accounts with low balances from three regions, without a fault. Of about 5,000, 23 to 103 timed out,
against 0 to 6 at d572b19. That machine was overloaded; with six free cores, neither version had a timeout. In the simulator, a similar load has at most one timeout per run, and a p99 of 1.0 s, against 0.7 s at d572b19.
But d572b19 refused 11 of its 2,548 debits although the balance covered them throughout, and this version none. An overloaded machine presumably stretches the further round trips of a proof beyond the timeout.
On two accounts with 1,000 writes/s, 0.6% time out.

**Cost.** One query per round trip and contended account, and up to 40 per second while bounds are too high. Transfers to such an account wait for its shard in every region. A refusal has no
`amount_limit` if the live balance covers it again. Until `cluster upgrade`, the bug remains in full.

**Tests.** `TestOverdrawnAccountOfAllRegionsRefusesItsExcessDebits`, its variants for a partition and a slow path,
 `TestDebitIsNotRefusedOnABoundFromBeforeADeposit`, `TestCoveredDebitBorrowsIdleRightsOfAContendedAccount` and `…OfAnOverdrawnRegion`,
`TestAmountLimitOfAContendedAccountIncludesEarlierDeposits` and `TestActivityLogBoundsTheRiseOfABalance`.
`TestDebitIsNotRefusedOnAMixOfOldCreditsAndNewDebits` fails if the peers' answers are ignored. `TestOverdrawnAccountDecidesDebitsOfMixedAmounts` limits the timeouts, and is expected to fail at requiring none.
`TestOverdrawnAccountTestsManyInstantsForARefusal` and `TestTwelveContendedAccountsDecideNearlyEveryDebit` limit them too. `TestTwoContendedAccountsDecideEveryDebit` and `TestOverdrawnAccountRefusesItsExcessDebitsAtVersion4` are expected to fail.
