# A replay without a majority of the regions forwards to the wrong successor

Found by a model that did not write the code, with random histories in the simulator, and repeated on real processes. No release has it.

**Symptom.** Of two regions, one was restored from a backup with `--fence` for the other. A closed account had forwarded a lost deposit, and then had a freeze, a second closure and an unfreeze.
The replay gave the deposit to the second successor, and exited with 0. In other histories, confirmed debits stayed `unfunded`.

**Cause.** Without a majority of the regions, the restored region's clock continues from the backup, so the replay's timestamps precede the lost ones.
`historyReader.getTimestamp` takes the minimum of both, and `addRestriction` takes a freeze for a surviving one unless its new timestamp is later. `findStart` then plans no transfer before that freeze.

**Fix.** Use the record's timestamp, and set `isReposted` if the ledger's differs. A line with only a consistency token has an upper bound, so it keeps the minimum, and with it this error.

**Test.** `TestReplayWithALaggingClockForwardsUnderTheEarlierClosure`, which failed before the fix.

**Cost.** No further request. The finder proposed the fix, and no other tester has seen it.
