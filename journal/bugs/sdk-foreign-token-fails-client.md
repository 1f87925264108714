# A merged token of another cluster failed every later call of an SDK client

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** `MergeConsistencyToken` accepted the token of a cluster with more regions. Every later call got `ErrInvalid`. So did the retry of a write that its first attempt had executed, although that error means "not executed".
- **Cause.** Only nodes checked the length of a token, and no component ever leaves the client's. Each attempt sends the client's present token, so a rejection of that says nothing about earlier attempts.
- **Fix.** A write whose retry is rejected for its token has an unknown outcome. The merge rejects a token whose timestamps, history ID or loss mark do not fit the number of regions. An endpoints file may omit regions,
  so the SDK first asks a node for that number, once, and only for a token that does not fit the file.
- **Rejected.** Dropping the excess components after a node's rejection. They have overwritten the history ID and the loss mark by then, so that could hide a lost write.
- **Cost.** With a partial endpoints file, the first merges block for a status request. At first every merge did while the region was down, for 2 s, as a model that tested the fix measured.
  A failed request is now repeated only while a node is responsive (`TestMergeAsksARegionThatIsDownOnlyOnce`).
- **Open.** A token has no cluster ID, and released SDKs reject a longer one. So the merge accepts a foreign token that has the right indexes, or any if no node answers. If the other cluster has had a restore, the client's
  calls can then fail until it is replaced. By reading, a foreign history ID that is later than this cluster's makes the SDK discard its components, so that its token covers no later write.
- **Tests.** `TestMergeRejectsATokenOfAnotherRegionCount` and `TestRejectedTokenOfARetryDeniesNoExecutedWrite`. `TestMergeOfAForeignTokenWithTheSameRegionCountFailsNoWrite` is expected to fail.
- **Closed by [format 2](../token-format-2.md),** which replaced the fix and the tests above. A token names its cluster, a write of the SDK ignores tokens, and a read's error lists the foreign elements, which the client removes.
  `TestForeignTokenFailsNoWriteAndOneRead` has the case that was expected to fail. Below cluster version 6, a token of format 1 with the shift of another cluster's restore still makes reads wait, since it may be that of a restore here.
