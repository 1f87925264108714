# A replay from an incomplete record reopens a hold with too much

- **Found by** a model that did not write the code, testing replays.
- **Symptom.** A hold had one capture that survived and one that was summarized. A record without the first reopened it with too much, the complete replay changed nothing, and a hold of 1000 paid 1400.
- **Cause.** The restatement took the larger of the ledger's total and the record's, which here cover different captures. It did not see the follow-ups that survive after a summary at all.
  No later replay corrected a restatement.
- **Fix.** A settlement lists the IDs of the record's captures and adjustments. The ledger finds the hold's newest surviving follow-up, also across the gap that a summary leaves in the sequence numbers,
  and adds the listed captures that were posted after it to its total. It also keeps that follow-up's amount, deadline, void or final capture.
  A replay whose record has captured more than a restated hold restates it again.
- **Rejected.** Adding the two totals counts captures twice for every complete record. The answers' timestamps cannot order them either, since a lost leader's clock may have been ahead.
- **Long holds.** A settlement lists only the last 256 follow-ups, so at first the captures between the newest surviving one and those were omitted. It now counts the others, which bounds the gap. The ledger answers with the timestamp
  of the surviving follow-up. The command looks up the unlisted captures, and repeats the settlement with the sum of those after it. A longer list would only have moved the limit.
- **Cost.** A few lookups per listed follow-up, for released holds only, and one more round for a long one. The command's encoding changed, which no release has.
- **Tests.** `TestHoldKeepsASurvivingCaptureThatTheRecordLacks` and `TestCompleteReplayCorrectsAHoldThatAnIncompleteOneHasRestated`, and those in `unlisted_test.go`.
