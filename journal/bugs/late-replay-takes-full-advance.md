# A late replay in a partition created money

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** An account of 1001 had paid 900, which was lost, and then 1, whose debit the restore reconstructed. The region was opened, and the rights moved to another one, which withdrew 1000 in a partition.
  A replay then applied the 900 on an advance, and exited with 0.
- **Cause.** Reconstructed debits had to explain only what the whole balance lacked. That included the shares of open regions, which can spend them before they repay the advance.
  In an open region, nothing tells either whether a reconstructed debit or a new write has taken the money.
- **Fix.** From cluster version 5, the leader proposes each replay with the set of open regions. Their shares do not count, and a replay into one gets no advance.
- **Cost.** A late replay lists a debit as `unfunded` if its funding depends on itself. A deposit, a replay and a withdrawal repair that.
- **Test.** `TestDebitReconstructedInAnotherRegionFundsAnEarlierReplay`.
