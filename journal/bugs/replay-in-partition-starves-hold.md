# A replay in a partition left a confirmed capture unfunded

- **Found by** a model that did not write the code, testing restores. `TestReplayAfterAJointRestoreGivesEveryFreezeAndRefund` found the same after a second restore, in 1 of 300 seeds.
- **Symptom.** `eu` had held 100 and captured 40, and `us` had withdrawn the other 60. `eu` was cut off during the replay, so the hold could not borrow, and the withdrawal was applied. After the heal, the hold and its capture stayed `unfunded`.
- **Cause.** Later debits were in effect before an earlier write that had needed their money only temporarily. The [repair of that](replay-of-one-region-starves-another.md) ran only after a fence.
- **Fix.** It runs in every replay, unless a region is fenced.
- **Cost.** A replay with unfunded debits sends them once more. It waits until the replayed regions reach each other, or fails at its timeout, and can then be run again.
- **Tests.** `TestReplayInAPartitionIsCompletedAfterTheHeal` and `TestCreditWhoseFundingTheRecordLacksJustifiesNoAdvance`. `TestReplayAfterEachRestoreOfFencedRegionsGivesEveryBalance` also replays incomplete records, which must leave no advance.
