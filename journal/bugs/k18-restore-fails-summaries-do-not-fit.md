# `restore` fails if the summaries do not fit their gap

- **Found by** a model that did not write the code, testing restores. The journal had the case of very short names.
- **Symptom.** With ordinary IDs and 30 currencies in a summarized period, the region could not be restored.
- **Cause.** The first summary carried the inflows of all currencies, and was larger than every space between two kept openings.
- **Fix.** If neither layout fits, each inflow moves to a summary in its currency, or to one without an amount, and both layouts are tried again.
- **Open.** A gap without a marker can still be smaller than its summaries, if nearly all its accounts have one record with a name of one or two letters. [Fitting](../summaries.md#fitting) has the options for an overflow outside the gap, none of which works.
- **Tests.** `TestGapWithManyCurrenciesIsRestored`, and `TestGapOfShortRecordsWithoutAMarkerIsRestored`, which is expected to fail.
