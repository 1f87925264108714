# A refused transaction keeps its borrowed rights after a timeout, or returns them twice

- **Found by** a model that did not write the code, on real processes. The first call timed out and the retry was refused, but the rights stayed, so the payer's home refused a withdrawal in a partition.
  The second fault was that model's lead, and showed in the simulator: a repeated release granted 1,500 for 1,000 borrowed.
- **Cause.** The [borrowed amounts](refused-transaction-causes-refusal.md) belonged to one attempt, and travelled in the release.
- **Fix.** The payer's leader keeps one **loan** for each transaction that has had to borrow, across its attempts, and stores it in the shard's log (version 7).
  A release says only that the transaction is refused, and the return ends the loan.
  The leader also returns the rights after a minute without an attempt, and to an unreachable region once that is back within this minute. It finds a confirmed transaction in its history, and returns nothing.
- **What failed.** At first the loan was only in the leader's memory. The report's case still failed in 2 of 48 runs on a loaded machine, each time after a leader change.
- **Rejected.** Keeping the amounts with an expired debit's priority lasts 5 s, and misses a timeout of a later step. Returning them at each timeout would keep a client with a short timeout from ever succeeding.
- **Cost.** A refusal sends a release to every payer, unless it is `local_only`. A loan takes one lookup per second. If another region has rights, it also takes two commands in the log, and one more for each rise of such a share.
  No write waits for those. A shard keeps at most 65,536 loans, and a restore drops them.
- **Tests.** `TestRefusedRetryReturnsTheRightsOfAnExpiredAttempt`, `TestRepeatedReleaseReturnsTheRightsOnce`, `TestTransactionWithoutARetryReturnsItsRights`, `TestRefusedTransactionReturnsItsRightsAfterAPartition`,
  `TestRefusedTransactionReturnsItsRightsAfterALeaderChange` and `TestConfirmedTransactionReturnsNoRights`, with the planted bugs `new_leader_ignores_loans` and `confirmation_returns_rights`.
