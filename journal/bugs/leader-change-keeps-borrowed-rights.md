# A refused transaction keeps its borrowed rights if its payer's leader has changed

**Open.** It remains from [timed-out-transaction-keeps-rights](timed-out-transaction-keeps-rights.md).

- **How it shows.** A transaction borrows, the payer's shard elects another leader, and the transaction is refused. The rights stay in its region. The lender must borrow them back, and refuses with `rights_unavailable` in a partition.
- **Cause.** The record of what was borrowed is in the leader's memory. A grant does not name the debit that has requested it, so the history cannot replace that.
- **Not built.** A command that stores the record before the first request for rights, with a new part of the checkpoint.
- **Test.** `TestRefusedTransactionReturnsItsRightsAfterALeaderChange`, an expected failure.
