# An upgraded node with an old leader lifts every freeze, and lists none

- **Found by** a model that did not write the code, testing upgrades.
- **Symptom.** During the upgrade from `72d9fb2`, an unfreeze through a new node lifted both freezes and reported none, so a replay dropped it. `GetAccount` returned `frozen` with no freezes.
- **Cause.** The check for an unfreeze without `freeze_id` was in the leader, which was old. Its responses lack both lists, which the gateway rendered as empty.
- **Fix.** Below version 4, the gateway looks the ID up, and forwards only a repeat, whose lifted freezes it takes from the lookup. Rejecting every unfreeze would have left a client that retries an earlier one without an answer. A frozen account without freezes gets a retryable error, so frozen accounts cannot be read through a new node while their leader is old. The reproduction requires a 200 for that read; it was rerun with a copy that also accepts the 503, as its report allows.
- **Test.** `TestOldLeaderGetsOnlyRepeatedUnfreezes` and `TestFrozenAccountWithoutFreezesIsNoAnswer`.
