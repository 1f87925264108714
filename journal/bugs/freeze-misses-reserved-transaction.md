# A transaction debits an account after its freeze was answered

- **Found by** the model that wrote [transactions](../transactions.md), as a limit. A model that did not write the code showed it in the simulator: a read after the freeze's reply had 90, and a later one 80.
- **Cause.** Only the reservation checks for a freeze. The part that follows it cannot fail, since the decision is another shard's.
- **Fix.** A shard that applies a freeze marks the account's reservations with its timestamp. Its markers carry the lowest such timestamp, and a region counts as `applied` only for earlier
  postings. The shard that answers looks at its own reservations. Other markers keep their bytes, so no freeze waits longer unless one on its shard has met a reservation.
- **Rejected**, and not built. A status from after the cut is not replicated, so a new leader or a follower could not say which regions have applied an old freeze. A list of accounts in the marker
  has no small bound. A part that can fail needs a third phase.
- **Checker.** It had only required that a debit *sent* after the reply is refused. A debit that is in flight at the reply must now be in every later read of its region.
- **Tests.** `TestBalanceOfAFrozenPayerStaysDuringATransaction` and `TestRemoteFreezeWaitsForAReservation`, and the planted bugs `reply_ignores_reservation` and `marker_hides_reservation`.
