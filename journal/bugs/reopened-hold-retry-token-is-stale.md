# The retry of a reopened hold had a token from before the reopening

- **Found by** a model that did not write the code, testing the [fix of that retry's timestamp](k06-replay-is-not-exact.md), which caused it for holds that d572b19 had reopened. Holds restated at version 5 had it before.
- **Symptom.** With the retry's consistency token, a region that lacked the replay showed the confirmed hold as `unknown`, and nothing held.
- **Cause.** One timestamp gave both the answer's `timestamp` and its token.
- **Fix.** The token covers the hold's newest part, and `write_timestamp`, which d572b19 also reads, has the first timestamp. That region now waits. No state or format changes.
- **The first token.** It precedes the restore, which has released the hold. With it, a region that had the restore but not the replay showed nothing held. The restore has undone that write until the replay, like a lost one,
  so its token now gets the same error. The lost period has the flag `has_summaries`, which rejects every earlier token of the region, since a released hold can be of any age. The replacement of one from before the
  lost period keeps its timestamp, so the next read does not wait for the restored region.
- **Rejected,** by reading the code. Keeping the amounts held until the replay needs a replicated pool for each account, and a release at the opening, and the hold itself would still read `unknown`. Rejecting only the tokens
  from the oldest released hold on needs the result of the rebuild in the fence, and helps only idle clients.
- **Cost.** After a loss during backfill, each client with a token of that region gets one `ErrRestored`.
- **Format 1.** Such a token was at first not rejected, since it does not show whether it precedes the restore. But the restore raises the cluster to version 6, from which no node issues one, now also not as a replacement.
- **Limits.** No token is rejected if the summaries appear only in the pass after the fence. The tokens of their own period are then lost anyway.
- **Tests.** `TestRetryOfAReopenedHoldHasATokenThatCoversTheReopening`, for both kinds of reopening and both regions, `TestFirstTokenOfAReleasedHoldReportsTheRestore`, and
  `TestRestoreWithSummariesRejectsEarlierTokensOfBothFormats`.
