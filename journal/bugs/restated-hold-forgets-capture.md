# A replay from an incomplete record reopens a hold with too much (open in part)

- **Found by** a model that did not write the code, testing replays.
- **Symptom.** A hold had one capture that survived and one that was summarized. A record without the first reopened it with too much, the complete replay changed nothing, and a hold of 1000 paid 1400.
- **Cause.** The restatement took the larger of the ledger's total and the record's, which here cover different captures. It did not see the follow-ups that survive after a summary at all.
  No later replay corrected a restatement.
- **Fix.** A settlement lists the IDs of the record's captures and adjustments. The ledger finds the hold's newest surviving follow-up, also across the gap that a summary leaves in the sequence numbers,
  and adds the listed captures that were posted after it to its total. It also keeps that follow-up's amount, deadline, void or final capture.
  A replay whose record has captured more than a restated hold restates it again.
- **Rejected.** Adding the two totals counts captures twice for every complete record. The answers' timestamps cannot order them either, since a lost leader's clock may have been ahead.
- **Open.** A settlement lists the last 256 follow-ups. If more follow the newest surviving one, an incomplete record can still leave too much, until the complete one is replayed.
  `TestHoldWithManyFollowUpsKeepsASurvivingCaptureThatTheRecordLacks` passes with 256, and is expected to fail with 257.
- **Cost.** A few lookups per listed follow-up, for released holds only. The command's encoding changed, which no release has.
- **Tests.** `TestHoldKeepsASurvivingCaptureThatTheRecordLacks` and `TestCompleteReplayCorrectsAHoldThatAnIncompleteOneHasRestated`.
