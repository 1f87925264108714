# `restore` fails if the summaries do not fit their gap

- **Found by** a model that did not write the code, testing restores. The journal had the case of very short names.
- **Symptom.** With ordinary IDs and 30 currencies in a summarized period, the region could not be restored.
- **Cause.** The first summary carried the inflows of all currencies, and was larger than every space between two kept openings.
- **Fix.** If neither layout fits, each inflow moves to a summary in its currency, or to one without an amount, and both layouts are tried again.
- **Second fix.** A deposit with a name of one letter is exactly as large as its summary, so only the gap's transfers leave room for the inflow that the summaries' kinds do not imply. The search for
  those transfers covered 14 accounts. It now finds one or two among any number, and no inflow is left to store.
- **Open.** A gap without a marker can still be smaller than its summaries, if nearly all its accounts have one record with a name of one or two letters. Among 40 such deposits of 2^55, three credits still fail, and 0 to 2 and 4 to 9 fit.
  Finding any number of transfers is the subset-sum problem, since a net change has the inflow only per currency. [Fitting](../summaries.md#fitting) has the options for an overflow outside the gap, none of which works.
- **Tests.** `TestGapWithManyCurrenciesIsRestored`, and `TestGapOfShortRecordsWithoutAMarkerIsRestored`, whose case of three credits is expected to fail.
