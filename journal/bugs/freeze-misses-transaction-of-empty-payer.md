# A transaction is confirmed after the freeze or closure of a payer that pays 0

Also closure-misses-transaction-of-empty-payer.

- **Found by** a model that did not write the code, on real processes. An overdraft payment from an empty account was confirmed after its freeze had listed the region as `applied`.
- **Cause.** A restriction [waits for the account's reservations](freeze-misses-reserved-transaction.md), but one of 0 was not stored.
- **Fix.** From version 7 it is stored. The table counts an account's reservations instead of testing their sum, and the decider keeps their IDs and releases a late one. A later payer that pays 0 has no part,
  so the decider releases it once the decision is committed. A yield keeps such a reservation, since it holds no money.
- **What failed.** The first version also stored a refused reservation, whose amount is 0 too. If that refusal's reply was lost, the repeated request succeeded, and the part overdrew the account. 72 seeds missed
  that. It showed as a broken invariant in the run of an unrelated planted bug. `TestRepeatedReservationIsRefusedAgain` and `store_refused_reservation` now cover it.
- **Rejected.** A check in the decision covers only the first payer.
- **Cost.** One release message and command for each later payer that pays 0. A payer whose leg is a remainder of 0 is still not asked, as documented.
- **Tests.** `TestRestrictionOfAnEmptyPayerWaitsForItsTransaction` has both restrictions and both positions. It catches the planted bug `empty_payer_reserves_nothing`.
