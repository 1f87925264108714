# A `two_regions` retry of a replayed transaction was answered with another timestamp

- **Found by** a model that did not write the code, retrying summarized transactions with six payers after their replay.
- **Symptom.** The answer had the timestamp of a record of the replay, and not that of the write.
- **Cause.** [An earlier fix](two-regions-retry-of-recorded-write.md) raises the token once for each payer, and `raiseTokenTimestamp` stored the previous token's timestamp as the write's each time.
- **Fix.** Only the first raise sets `WriteTimestamp`.
- **What failed.** The simulator's test compares that timestamp, but passed without the fix, with its two payers in either order.
- **Cost.** None.
- **Test.** `TestRaisingATokenTwiceKeepsTheWriteTimestamp`.
