# The retry of a reopened hold had a token from before the reopening (open for the first token)

- **Found by** a model that did not write the code, testing the [fix of that retry's timestamp](k06-replay-is-not-exact.md), which caused it for holds that d572b19 had reopened. Holds restated at version 5 had it before.
- **Symptom.** With the retry's consistency token, a region that lacked the replay showed the confirmed hold as `unknown`, and nothing held.
- **Cause.** One timestamp gave both the answer's `timestamp` and its token.
- **Fix.** The token covers the hold's newest part, and `write_timestamp`, which d572b19 also reads, has the first timestamp. That region now waits. No state or format changes.
- **Open.** The token of the first answer precedes the restore, which has released the summarized hold. With it, a region that has the restore but not the replay shows nothing held. No fix was tried.
  `TestFirstTokenOfAReopenedHoldShowsItInARegionThatLacksTheReplay` expects that failure.
- **Test.** `TestRetryOfAReopenedHoldHasATokenThatCoversTheReopening`, for both kinds of reopening and both regions.
