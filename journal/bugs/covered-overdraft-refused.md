# An overdraft is refused although its payers together always cover it

- **Found by** a model that did not write the code, on real processes. A transfer moved 100 from the credit account to the empty first payer, between the proofs of the two.
- **Cause.** The refusal added two proofs that never held at one instant. A reservation excludes debits, but no credits.
- **Fix.** From version 7, the decider releases the reservations, and sends `BOUND_BALANCE` to the refused payer and to the short payers before it. After a barrier, each answers with its live shares plus the debits that have
  arrived since its earlier answer. All these bounds hold at the instant of the calls. The decider refuses if the earlier payers have gained nothing, or less than the refused one lacks. Otherwise it starts over.
  That also confirms the covered transaction of [remainder-refused-after-heal](remainder-refused-after-heal.md).
- **Later** made tighter, since that bound [grew with the turnover](uncovered-overdraft-never-refused.md).
- **Rejected**, and not built. Reserving again and comparing the amounts misses money that arrives and leaves again. Starting over at any credit never refuses a payer with a stream of small credits.
- **Cost.** The refusal of a remainder takes one more barrier, and one call for each payer involved. A confirmed transaction pays nothing. The bound reads up to 4,096 postings of the account, and is unknown beyond that,
  so such a refusal can time out on an account with thousands of postings per second. A `local_only` transaction is refused as before, with `rights_unavailable`.
- **Tests.** `TestOverdraftIsNotRefusedWhileItsMoneyMovesBetweenThePayers`, also with money that returns, `TestUncoveredOverdraftIsRefusedDuringAStreamOfSmallCredits`, and
  `TestDeciderRefusesARemainderOnlyIfTheBoundsDoNotCoverIt`. The planted bugs are `refusal_trusts_stale_shortfall`, `bound_omits_debits` and `any_credit_restarts_a_transaction`.
