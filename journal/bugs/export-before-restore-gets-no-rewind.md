# A restore between an export and the first request to the feed gave no rewind

- **Found by** a model that did not write the code, by reading. The simulator reproduced it.
- **Symptom.** The export has writes that the restore loses. The feed from the export's time then lists their replay, so the warehouse counts them twice, or keeps them if they are never replayed.
- **Cause.** Only a cursor carries the restores that its reader knows, and the first request has none.
- **Fix.** A `start_time` inside a lost period gets the error of an outdated cursor. Its `rewind.time` precedes the export, for which the guide already asks for a new one. Its cursor keeps the `start_time`, so any other reader continues with it.
- **Rejected.** Returning a cursor with the export is exact, but needs new fields, and leaves the documented procedure wrong.
- **Cost.** One more request for a reader that starts in such a period. It cannot use an export of that time from after the restore without ignoring the rewind's advice.
- **A gap in the first fix.** An export whose time is inside a period that the restore then summarizes got no rewind, and the summary counted its writes again. The lost period now has `summarized_until` (version 7),
  and a `start_time` before that gets a rewind to `unchanged_until`. A rewind for every time up to the lost period would need no field, but would reject the valid exports in between.
- **Tests.** `TestFeedFromATimeInALostPeriodStartsWithARewind` and `TestFeedFromATimeInASummarizedPeriodStartsWithARewind`.
