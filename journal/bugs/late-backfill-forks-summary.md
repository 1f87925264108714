# Backfill that arrives during a restore forks the stream

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** A peer received a few more real records between the rebuild and the fence, and could then never complete its history.
- **Cause.** The second pass compared only the ends of the streams, which a replacement keeps.
- **Fix.** It also compares where each replacement starts.
- **Test.** `TestBackfillDuringARestoreChangesTheStreamBounds`.
