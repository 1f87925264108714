# A refused transaction keeps its borrowed rights after a timeout, or returns them twice

- **Found by** a model that did not write the code, on real processes. The first call timed out and the retry was refused, but the rights stayed, so the payer's home refused a withdrawal in a partition.
  The second fault was that model's lead, and showed in the simulator: a repeated release granted 1,500 for 1,000 borrowed.
- **Cause.** The [borrowed amounts](refused-transaction-causes-refusal.md) belonged to one attempt, and travelled in the release.
- **Fix.** The payer's leader keeps one record for each transaction that has had to borrow, across its attempts. A release says only that the transaction is refused, and the return ends the record.
  The leader also returns the rights after a minute without an attempt, and to an unreachable region once that is back within this minute. It finds a confirmed transaction in its history, and returns nothing.
- **Rejected.** Keeping the amounts with an expired debit's priority lasts 5 s, and misses a timeout of a later step. Returning them at each timeout would keep a client with a short timeout from ever succeeding.
- **Cost.** A refusal sends a release to every payer, unless it is `local_only`. A record takes about 250 bytes and one lookup per second, and a shard keeps at most 65,536.
- **Open.** [A new leader lacks the record](leader-change-keeps-borrowed-rights.md).
- **Tests.** `TestRefusedRetryReturnsTheRightsOfAnExpiredAttempt`, `TestRepeatedReleaseReturnsTheRightsOnce`, `TestTransactionWithoutARetryReturnsItsRights`, `TestRefusedTransactionReturnsItsRightsAfterAPartition`
  and `TestConfirmedTransactionReturnsNoRights`, with the planted bug `confirmation_returns_rights`.
