# A covered overdraft gets no outcome while its payer has a stream of local_only transactions

- **Found by** a model that did not write the code, on real processes. It is a regression of the fix for [up-to-moves-less-than-any-balance](up-to-moves-less-than-any-balance.md).
- **Cause.** A lowered reservation needs one barrier without a debit, so later debits wait for it. A `local_only` reservation was exempt, since it may be stored already and block that very reservation.
- **Fix.** The participant defers a `local_only` reservation while the account has such a debit, unless it repeats a stored one. It tests that again after each entry, since the first request may still be on its way to the log.
- **Cost.** A `local_only` transaction can wait for one barrier of a shortfall on its payer, like a `local_only` withdrawal.
- **Test.** `TestSweepEmptiesAnAccountDuringAStreamOfLocalTransactions`, with the planted bug `local_reservations_overtake_a_sweep`.
