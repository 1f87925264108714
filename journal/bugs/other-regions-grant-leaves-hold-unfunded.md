# A grant that a joint restore had reconstructed left another region's hold unfunded

- **Found by** a model that did not write the code, testing the restore of three regions.
- **Symptom.** `ap` had held 100 and captured 40, and `eu` had withdrawn the other 60, which alone survived. The restore added a grant of 60 by `us`. Every replay listed the hold and its capture as `unfunded`.
- **Cause.** A replay's advance counted [the reconstructed debits of every region](replay-unfunded-by-other-regions-repair.md), but only its own region's reconstructed grants.
- **Fix.** From cluster version 5, it counts the grants of every region too.
- **Test.** `TestGrantReconstructedInAnotherRegionFundsAnEarlierReplay`.
