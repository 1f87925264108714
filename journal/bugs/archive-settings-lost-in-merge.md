# One of two concurrent archive changes is lost (open at cluster version 4)

- **Found by** a model that did not write the code, testing access and upgrades.
- **Symptom.** A new URL on one side of a partition and a new `--local-history` on the other merged to only one of them.
- **Cause.** One stamp covered all archive settings.
- **Fix.** From cluster version 5, each URL, the history size and the key have a stamp. A change of a URL exits with 1 unless all nodes of that region confirm, since the last step of a move depends on that.
- **Test.** `TestConcurrentArchiveSettingsBothSurvive` and `TestArchiveSettingsConvergeAcrossTheUpgrade`.
- **At version 4** the merge must stay that of `d572b19`, or the nodes would not converge. So `cluster archive` and `cluster apply` change an archive there only if a majority of the nodes answers, which two sides of a partition
  cannot both have (`TestArchiveChangeAtVersion4NeedsAMajority`). An edit of a node's file, or the old CLI, can still lose a change: `TestConcurrentArchiveSettingsBothSurviveAtVersion4` is expected to fail.
