# A late replay in a partition left a hold's raise unfunded for good

- **Found by** a model that did not write the code, testing the fix of [late-replay-in-partition-loses-hold](late-replay-in-partition-loses-hold.md).
- **Symptom.** An adjustment that needed the rights of a cut-off region was listed as `unfunded`, and a later payment took its money. The payee of the hold's capture had 2 instead of 14.
- **Cause.** The result of a refused replay omitted the part that the hold already funds, so the leader compared the whole amount with the open regions' shares.
- **Fix.** The result has that part. It is not stored.
- **Tests.** `TestLateReplayOfARaiseWaitsForTheShareOfAnUnreachablePeer`. `TestLateReplayThatNoRegionCoversIsListedInAPartition` shows that a debit above those shares does not wait.
