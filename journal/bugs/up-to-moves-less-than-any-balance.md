# A leg with up_to moves less than its payer ever had

- **Found by** a model that did not write the code, on real processes. A sweep moved 0 from an account whose balances were 100, 200 and 100.
- **Cause.** The borrower lowered the amount to the sum of the live shares, which had a local debit without the earlier credit of another region. The ledger capped it by that sum again.
- **Fix.** The amount falls only to the proved bound: the live sum plus the drawdown, if that is positive. The next barrier can lower it further. The leader proposes that amount as the reservation's minimum,
  so the ledger's cap has no effect, and no apply rule changes.
- **What failed.** That alone never ends during a stream of debits: each barrier proves the balance at its start, which is gone by its end. So a lowered reservation that exceeds the live shares claims all of
  them, and the account's later debits wait for it, also those with `local_only`. The next barrier then has no drawdown.
- **Cost.** One further barrier if the account was debited during the first, for which its other debits wait. That [includes](local-transactions-starve-shortfall.md) `local_only` transactions.
- **Narrowed.** The amount rests on an instant during the request, not on the transaction's `time`. Another region can always confirm a deposit after its last answer.
- **Tests.** `TestSweepMovesNoLessThanTheLowestBalance` and `TestSweepEmptiesAnAccountDuringAStreamOfDebits`, with the planted bugs `shortfall_omits_drawdown`, `debits_overtake_a_sweep` and `local_debits_overtake_a_sweep`.
