# A late replay in a partition created money

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** An account of 1001 had paid 900, which was lost, and then 1, whose debit the restore reconstructed. The region was opened, and the rights moved to another one, which withdrew 1000 in a partition.
  A replay then applied the 900 on an advance, and exited with 0.
- **Cause.** Reconstructed debits had to explain only what the whole balance lacked. That included the shares of open regions, which can spend them before they repay the advance.
- **Fix.** From cluster version 5, the leader proposes each replay with the set of open regions. The shares of the other ones do not count. An open region advances only for reconstructed debits,
  and its replay first borrows [what the open regions have](late-replay-advances-covered-debit.md).
- **Open.** In an open region, nothing in the ledger tells whether a reconstructed debit or a new write has taken the money. As in the last release, the advance can then stay unpaid, up to the amount of the reconstructed debits.
  The report now [lists it](k05-advance-is-unfunded.md).
- **Failed attempts.** Giving no advance in an open region left a hold before a reconstructed debit `unfunded` without any new write (`late-replay-gets-no-advance`). Giving one only for money that the record shows to return
  still left 12 of 150 random histories so, since it missed what the completion of a reconstructed capture or split gives back (`late-replay-loses-captured-hold`, `late-replay-strands-split-capture`).
  Allowing either reason applied half of a cycle, of which only one account had a reconstructed debit, and created 900 (`late-advance-is-never-repaid`). Without the borrowing, late replays of two regions stayed `unfunded`.
  Counting the share of an open peer that had just answered let it spend that in the 450 ms before the debt's collection (`late-advance-races-with-peer-debit`).
  Models that did not write the code found all of these, and the attempts were reverted.
- **Cost.** A late replay lists a debit as `unfunded` if its funding depends on itself, and a part of the money is in an open region while its own region is closed. Another replay after the opening applies it.
  An open region [waits for an unreachable one](late-replay-in-partition-loses-hold.md).
- **Tests.** `TestDebitReconstructedInAnotherRegionFundsAnEarlierReplay`, `TestAdvanceDoesNotRelyOnAnOpenPeerThatHasAnswered`, `TestLateReplayBorrowsWhatNoReconstructedDebitHasTaken`, and `TestLateReplayWhoseMoneyANewWriteHasTakenGetsNoAdvance`, which is expected to fail.
