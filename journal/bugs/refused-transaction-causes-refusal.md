# A refused transaction keeps the rights that it has borrowed

- **Found by** a model that did not write the code, on real processes. Two seconds after a refused overdraft in `us`, a withdrawal in `eu` was refused with `rights_unavailable`.
- **Cause.** A reservation borrows before its transaction is decided, and nothing returned the grants.
- **Fix.** From version 7, the answer to a reservation says by how much each other share has fallen for it. After a refusal, the decider sends those amounts with the release, and the shard grants them back to the
  reachable regions, as far as no waiting debit needs them. A yield, a restart and a retryable error keep the rights, since the transaction still needs them.
- **Narrowed.** A region cannot know whether another spends the rights that it has granted. If a partition begins before their return, it must refuse. `TestPartitionKeepsTheRightsOfARefusedTransaction` shows that.
  So the promise now covers refusals for lack of funds only.
- **Later** the payer's shard [took over the amounts](timed-out-transaction-keeps-rights.md), since a timeout lost them.
- **Cost.** One grant for each payer that has borrowed for a refused transaction.
- **Tests.** `TestRefusedTransactionReturnsItsRights`, with the planted bug `refusal_keeps_borrowed_rights`.
