# One of two concurrent archive changes is lost

- **Found by** a model that did not write the code, testing access and upgrades.
- **Symptom.** A new URL on one side of a partition and a new `--local-history` on the other merged to only one of them.
- **Cause.** One stamp covered all archive settings.
- **Fix.** From cluster version 5, each URL, the history size and the key have a stamp. A change of a URL exits with 1 unless all nodes of that region confirm, since the last step of a move depends on that.
- **Test.** `TestConcurrentArchiveSettingsBothSurvive` and `TestArchiveSettingsConvergeAcrossTheUpgrade`.
