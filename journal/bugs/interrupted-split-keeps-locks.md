# An interrupted split kept its regions locked

**Found by** a model that did not write the code, by reading, and then on a dev cluster.

**Cause.** `split-shards` unlocked the regions with the context that SIGINT or `--timeout` had just ended, so that failed, and the error named no lock. A region without a quorum kept the earlier ones locked for the
command's 12 hours. The console did not know the state, and showed such a region as ready. A locked region takes no net change, so its next long partition would have missed the 5 s.

**Fix.** A lock or unlock ignores the command's context, and has 15 s. The command then unlocks every region, and names one that it could not. The console shows "Locked for a split".

**Left.** SIGKILL, or an interruption of the commit itself, leaves the locks until the command is repeated or aborted. A region cannot unlock itself, since another may have the commit.
On a dev cluster at 600 payments/s, a region that was left locked caught up 0.5 s after a partition of 27 s, which says nothing about the peak's backlog. `--abort` then unlocked all regions, also a cut-off one.

**Tests.** `TestInterruptedSplitLeavesNoRegionLocked` and `TestRegionWithoutAQuorumKeepsNoOtherLocked`.
