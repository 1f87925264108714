# A replay without a majority of the regions forwards to the wrong successor

**Open.** Found by a model that did not write the code, with random histories in the simulator, and repeated on real processes. It is a regression.

**Symptom.** Of two regions, one was restored from a backup with `--fence` for the other. A closed account had forwarded a lost deposit, and then had a freeze, a second closure and an unfreeze.
The replay gave the deposit to the second successor, and exited with 0. In other histories, confirmed debits stayed `unfunded`.

**Cause.** Without a majority of the regions, the restored region's clock continues from the backup, so the replay's timestamps precede the lost ones.
`historyReader.getTimestamp` takes the minimum of both, and `addRestriction` takes a freeze for a surviving one unless its new timestamp is later. `findStart` then plans no transfer before that freeze.

**Possible fix.** Use the record's timestamp, and set `isReposted` if the ledger's differs.

**Test.** `TestReplayWithALaggingClockForwardsUnderTheEarlierClosure` is expected to fail.
