# An export from just after a summarized period, plus the feed, gave wrong balances

- **Found by** a model that did not write the code, following the warehouse guide across a restore.
- **Symptom.** A final, audited export already reflected a transfer, and the feed from that time then listed a `summary` of -300 for its payee.
- **Cause.** The [feed corrections](../summaries.md) were dated at the end of the surviving history, but they correct changes of the period.
- **Fix.** The shards exchange their periods, and compute one correction per account and union of overlapping periods. It stores the end of that union, by which the feed dates and selects it.
  A reader's `final_time` stays at the start of the periods until it has passed the restore, since the corrections arrive later than their time.
- **Rejected.** Refusing such a `start_time` leaves a reader from the beginning with wrong balances at the end of a day in that interval. One date for all corrections is wrong between two separate periods.
- **Cost.** Eight bytes per correction. Only a restore writes them, and it raises the cluster to version 7. The corrections of earlier releases keep their time.
- **Tests.** `TestFeedCorrectsASummaryAtTheEndOfItsPeriod` and `TestFinalTimeStaysBeforeASummaryUntilTheReaderHasPassedItsRestore`.
