# A second restore failed on the replayed captures of a released hold

- **Found by** a new randomized test of long holds.
- **Symptom.** A hold had summarized captures, a surviving one after them, and lost ones. A second restore lost their replay on the payer's shard, but kept the credits. It failed with "makes a share or held amount negative".
- **Cause.** The reconstructed captures took the sequence numbers that the summary had left free. A lookup then reached the surviving capture, which shows the hold as open, although the first restore had released its amount.
- **Fix.** A capture of a hold that is released after a summary is reconstructed detached, without a sequence number, as its replay is.
- **Tests.** `TestSecondRestoreReconstructsTheReplayedCapturesOfAReleasedHold` and `TestHoldWithLongRangesOfCapturesKeepsItsTotal`.
