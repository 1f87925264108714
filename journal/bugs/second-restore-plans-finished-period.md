# The replay after a second restore plans the first lost period again (fixed)

**Found by** a model that did not write the code, on real processes, with a record that reached back to the first lost period. Each run exited with 0. The first two were regressions.

| Bug | How it showed | Test in the simulator |
| --- | --- | --- |
| second-restore-repeats-forwarding-transfer | An earlier successor got a later one's money. | `TestSecondRestoreRepeatsNoForwardingTransferOfTheFirst` |
| second-restore-forwards-past-old-freeze | A hold's expiry in the first outage emptied a frozen account. | `TestSecondRestoreForwardsNothingInTheFirstOutage` |
| second-restore-ignores-applied-closure | A credit passed a closure that the region had applied. | `TestSecondRestoreForwardsUnderAClosureOfTheFirstLostPeriod`, `TestSecondRestoreThatLosesTheReplayForwardsUnderAnAppliedClosure` |

**Cause.** The plan included every lost period with a line in the record, with the end of the last and the `AppliedUntil` of the first. It took the first replay's transfers for ordinary ones.

**Fix.** The plan omits a period that has been opened, and whose replay has survived. Nothing stores the time of the opening, so a later write in the record proves it. If that write precedes the next loss, the replay has survived too.
Otherwise the ledger must have a later forwarding transfer and all confirmed writes of the period from before that loss. A period that stays in the plan has its own end and `AppliedUntil`, and the transfers of its replay count as those of an earlier run.

**What failed on the way.** The first version required only the writes. A loss between the last write and the transfers then lost those silently, which `TestSecondRestoreLosesAPartOfAnOpenedReplay` shows.

**Not covered, by reading.** If the second loss starts between two transfers of the first replay, and the region is opened before it is lost, the plan omits the period and so the lost transfers.

**Cost.** If the record has no write between the opening and the second loss: one more read of the closed accounts' histories, and at most one lookup for each write of the earlier periods, once per run.
