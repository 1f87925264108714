# A replay forwards closed accounts before it knows who needs the money (fixed)

**Found by** models that did not write the code, on real processes, with complete records.

| Bug | How it showed | Test in the simulator |
| --- | --- | --- |
| replay-ignores-money-returned-through-closure | Two confirmed transfers stayed `unfunded`. | `TestReplayCountsMoneyThatReturnsThroughAClosure` |
| replay-forwards-spent-credit-to-later-successor | A withdrawal was lost, and the later successor had its money. | `TestReplayForwardsUnderAClosureThatTheRecordLacks` |
| second-replay-forwards-to-later-successor | The same, after the documented remedy for a missing line. | `TestSecondReplayForwardsAnAddedCreditUnderItsClosure` |
| replay-forwards-money-of-released-hold | A capture was lost. | `TestReplayKeepsTheMoneyOfAHoldThatTheRestoreHasReleased` |
| draining-region-replay-forwards-nothing | A successor's withdrawal was lost. | `TestReplayForwardsTheShareOfADrainingRegion` |
| replay-forwards-money-owed-for-advance | An advance stayed unpaid, so the ledger gained money. | `TestReplayLeavesWhatAClosedAccountOwesAnotherRegion` |
| replay-forwards-past-lifted-freeze | Money left a frozen account. | `TestReplayPassesNoFreezeThatWasLiftedInTheOutage` |
| replay-forwards-later-credit-past-own-freeze | A repaired credit passed an earlier freeze. | `TestReplayForwardsNoRepairedCreditPastAnEarlierFreeze` |
| replay-ignores-failed-forwarding, replay-skips-forwarding-after-stall | After a stall, the money reached the later successor, and the command exited with 0. | `TestReplayForwardsAfterAStallOfTheSuccessorsShard` |
| [K6](k06-replay-is-not-exact.md), five closures | A debit stayed `unfunded`. | `TestReplayForwardsUnderTheFirstOfFiveClosures` |
| A first run with a missing line, which was only a lead | Its transfers were final, so the complete record could no longer be replayed. | `TestSecondReplayReversesWhatTheFirstHasForwarded` |

**Cause.** The shards forwarded whole shares on request, between the writes, under the state that the account table still had. That table lacks lifted freezes and all but four closures, and a share does not tell when its money arrived,
or who is owed it. The shard's pass also reported success after a lookup had timed out, and forwarded nothing in a draining region.

**Fix.** The command [plans all transfers after the writes](../replay-forwarding.md), and sends each as a replayed write with a result of its own. The shard's pass is gone. That entry has the cost, and what failed on the way.
A transient failure also hid the alarm of another account for that second; `TestTransientFailureHidesNoAlarmOfAnotherAccount` shows that it no longer does.

**Tests.** Each test in the table fails on the earlier code. That of the stall did so only if the stall began 48 to 58 ms after the call, so it tries a range of offsets.

`TestReplayRepeatsTheLostForwardingTransfers` replaces the random test that compared only the sum, and drew at most four closures. It compares the balance and the held amount of every account, except downstream of another region's
concurrent freeze or closure, where it compares the sum. It draws chains, cycles, lifted freezes, holds, transactions, summaries, a draining region, a partition between two lost regions, shards that lose different periods, a first run with a fifth of the lines missing, and a second loss during the replay.
Its first version failed 31 of 60 seeds on the earlier code. Seeds 0 to 2,999 pass, which `-restore-seeds 100` runs. Only that test covers the order of the transfers, their credit barrier, the ranks of cancellations and a second restore.
