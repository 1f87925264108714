# A restore of two regions can forget a retirement

**Open.** Found by the author of [the fix for one region](restore-forgets-finished-retirement.md), by reading. Scripted nodes reproduce the state, and the restore itself was not run.

**Cause.** `retire-region` sends the state `retired` to one region after another, and the first passes it to the successor, which then decides the retired IDs. If both are lost before any other region has it,
their restore finds the region sealed, and gives its IDs back. The replay then omits the successor's lost writes with that prefix.

**Considered.** Sending it to the retired region first only changes which regions must be lost together. A fix needs a further state, which all regions commit before the successor takes over.

**Test.** `TestSuccessorTakesOverOnlyAfterEveryOtherRegionHasStoredThat` is expected to fail.
