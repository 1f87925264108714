# A debit that one region's restore had reconstructed left another region's replay unfunded

- **Found by** a model that did not write the code, testing the restore of two regions.
- **Symptom.** One region had held 100 and captured 40, and another had then transferred the other 60, of which only the credit survived. Every replay of the complete record listed the hold and its capture as `unfunded`.
- **Cause.** A replay gets an advance for what later, reconstructed debits have taken. It counted only its own region's, and compared them with what its own share lacked.
- **Fix.** From cluster version 5, it counts those of every region. Before a refusal, they need to explain only what the shares of the [closed regions](late-replay-takes-full-advance.md) lack. `open` [repays](advance-never-repaid.md) the advance from the other shares.
- **Cost.** With an incomplete record, more confirmed writes are applied on an advance instead of being listed.
- **Tests.** `TestDebitReconstructedInAnotherRegionFundsAnEarlierReplay`, and `TestReplayAfterAJointRestoreGivesEveryBalance`, whose captures are now partial.
