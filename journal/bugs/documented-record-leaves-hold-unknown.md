# The documented range of the record left an expired or exhausted hold `unknown`

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** A hold had expired before a summarized period that had an excess capture of it. The record had the capture but not the hold, as the docs allowed. `replay` listed nothing, the hold stayed `unknown` with
  wrong totals, and its next excess capture got `hold_closed`.
- **Cause.** Recording such a follow-up releases the hold, and only the hold's own line leads to the settlement that restores it.
- **Fix.** The command looks up one confirmed follow-up of each hold that has no line. If the ledger has released that hold, it lists the follow-up as `ambiguous`, and names the hold. The docs ask for those lines.
- **Cost.** One lookup per such hold.
- **Test.** `TestReplayListsAReleasedHoldThatTheRecordLacks`; 3,000 seeds passed.
