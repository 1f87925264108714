# A second restore's report omitted a summarized period

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** `summarized_periods` was empty, the prescribed replay passed, and `open` failed with unreplayed payments.
- **Cause.** The report listed only the periods whose records the rebuild had replayed, and so none before its restore point.
- **Fix.** It also lists those in the restore point's state.
- **Test.** `TestReportListsASummarizedPeriodFromBeforeItsRestorePoint`.
