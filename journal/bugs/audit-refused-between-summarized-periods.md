# A peer refused audits between two summarized periods

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** A region that had applied two net changes before their backfill merged their periods, and answered the times between them with `FAILED_PRECONDITION` for good.
- **Cause.** It took a period's start from the last backfilled marker. The markers between two ranges are no backfill.
- **Fix.** From cluster version 5, each netted range stores the last marker before it. Periods that are merged already stay so.
- **Test.** `TestSecondMissingRangeStartsAtItsOwnMarker`.
