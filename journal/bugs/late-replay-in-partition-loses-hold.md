# A late replay in a partition left a hold unfunded for good

- **Found by** a model that did not write the code, testing the fix of [late-replay-takes-full-advance](late-replay-takes-full-advance.md), which caused it.
- **Symptom.** After `open`, a cut-off region held the rights that a lost hold needed. The replay listed the hold as `unfunded`, and applied a later payment. After the heal, the hold and its capture no longer fitted.
- **Cause.** The refusal let the account's later lines proceed. The [repair of that](replay-in-partition-starves-hold.md) needs an advance for returning money, which an open region does not get.
- **Fix.** If the open regions have the rights, a replay into one gets a retryable error instead of `rights_unavailable`. That fails the batch before the lines that depend on it.
- **Cost.** Such a replay [fails at its timeout](late-replay-stops-at-down-region.md), and must be run again after the heal.
- **Test.** `TestLateReplayWaitsForTheShareOfAnUnreachablePeer`.
