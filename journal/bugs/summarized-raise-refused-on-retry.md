# The retry of an unanswered, summarized raise was refused

- **Found by** a model that did not write the code, testing the replay of holds.
- **Symptom.** A hold of 500 had an unanswered raise to 1000 and a capture of 500, all summarized. The replay restated it as exhausted, and the retry of the raise got `hold_closed`, although the raise had been executed.
  With a larger capture, the hold showed an excess that no capture had allowed. An unanswered extension with a capture after the first deadline had the same cause.
- **Cause.** The replay omits an unanswered adjustment, and leaves it to the retry. That is right only while the confirmed follow-ups leave the hold open without it.
- **Fix.** Such a line no longer [accounts for](unreplayed-void-reopens-hold.md) its hold's name in the digest. So if the summary has it as confirmed, the hold is `ambiguous`, `open` refuses, and a retry gets an unknown outcome,
  until a line has its answer. The command does not supply one, since the digest tells neither its order among other adjustments nor its deadline.
- **Not changed.** If the raise is lost, or its period has no digest, the retry is decided anew, and an exhausted hold refuses it. No client has had another answer.
- **Test.** `TestHoldIsAmbiguousIfItsCapturesDependOnAnUnansweredAdjustment`.
