# A cut-off node at cluster version 4 reverts the archive's URL

- **Found by** reading the fix of [archive-settings-lost-in-merge](archive-settings-lost-in-merge.md), and reproduced in a test of the merge.
- **Symptom.** One side of a partition upgrades and moves a store. The other, still at version 4, changes `--local-history` at a higher configuration version. The merge has the old URL, where the new segments are missing.
- **Cause.** Each setting of a version 4 file inherits the one stamp of all settings, so an unchanged URL looked newer than the changed one.
- **Fix.** A stamp that is set at version 5 has a version above 1,000,000,000, and so follows every inherited one. If both sides changed one setting, the upgraded side wins.
- **Test.** `TestNodeAtVersion4RevertsNoURL`.
