# A restore of all regions mishandled a region whose addition was aborted or followed the backup

This covers three reports by a model that did not write the code, which followed the runbook after `add-region`.

| Report | Cause | Fix | Test |
| --- | --- | --- | --- |
| backup-unrestorable-after-aborted-addition: `restore` failed, and blamed the store. | A later restore point has more regions than the backup's configuration, and could not be opened to find that it is too late. | A return to a backup's cut skips it. Any other restore asks for a newer `--config`. | `TestBackupFromBeforeAnAbortedAdditionIgnoresLaterRestorePoints` |
| added-region-forks-after-restore-of-aborted-addition: the next added region never opened. | The restore ended every stream with a marker, also the empty one of the aborted region, whose index the next one takes. | That stream stays empty. | `TestRestoreLeavesTheStreamOfAnAbortedRegionEmpty` |
| rewind-to-1970-after-restore-before-addition: every cursor was rewound to 1970. | A region that the backup lacks has the timestamp 0 in its cut. | Its `unchanged_until` and `complete_until` are the least of the other regions. | `TestRegionThatWasAddedAfterTheBackupLosesNothingBeforeIt` |

None has a cost. A cluster that an earlier release has restored after an aborted addition still has that marker. If its next added region does not open, restore that region.
