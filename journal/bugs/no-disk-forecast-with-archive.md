# A node with an archive had no disk forecast

**Found** by a model that did not write the code, testing the monitoring. The disk grew during an outage of the store, and `disk_seconds_left` said "never".

**Cause.** The forecast assumed that `--local-history` bounds the files.

**Fix.** It now counts the growth beyond the peak of the first half of the last hour, which ignores the cycle of deletions, and beyond a local history that fits the disk.

**Cost.** None.

**Tests.** `TestDiskForecastFollowsTheLastHour`, `TestDiskForecastIgnoresTheCycleOfDeletions`, `TestFormatDiskUsage`.
