# A second restore reports a `complete_until` after writes that are still lost

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** The first restore's replay was lost with the region. A replay from the second `complete_until` omitted those writes, and no command noticed.
- **Cause.** `complete_until` was the last marker, which a restored region moves past its lost period at once.
- **Fix.** `complete_until` precedes every earlier lost period. `history_until` and `earlier_lost_periods` have the details. The time of the opening would not settle an earlier period, since a replay may follow it.
- **Cost.** An operator who does not know that the earlier replay survived repeats it, which is harmless.
- **Test.** `TestReportReachesBackToEarlierLostPeriods`.
