# A late replay in a partition created money

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** An account of 1001 had paid 900, which was lost, and then 1, whose debit the restore reconstructed. The region was opened, and the rights moved to another one, which withdrew 1000 in a partition.
  A replay then applied the 900 on an advance, and exited with 0.
- **Cause.** Reconstructed debits had to explain only what the whole balance lacked. That included the shares of open regions, which can spend them before they repay the advance.
  In an open region, nothing tells either whether a reconstructed debit or a new write has taken the money.
- **Fix.** From cluster version 5, the leader proposes each replay with the set of open regions. The shares of the other ones do not count. A replay into an open region gets an advance only before a reconstructed debit,
  and only up to what [returns](replay-of-one-region-starves-another.md) to the account. That test uses the present shares, so it fails if a new write has taken the money.
- **Regression.** The first version gave no advance in an open region. That left a hold before a reconstructed debit `unfunded` without any new write (`late-replay-gets-no-advance`).
- **Cost.** A late replay lists a debit as `unfunded` if its funding depends on itself, and a part of the money is in another open region. A deposit, a replay and a withdrawal repair that.
  A payee in an open region can spend a credit in the moment before the replay of its return. The report then lists an `unpaid_advance`.
- **Test.** `TestDebitReconstructedInAnotherRegionFundsAnEarlierReplay`.
