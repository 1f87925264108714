# A replay from an incomplete record reopens a hold with too much (open in part)

- **Found by** a model that did not write the code, testing replays.
- **Symptom.** A hold had one capture that survived and one that was summarized. A record without the first reopened it with too much, the complete replay changed nothing, and a hold of 1000 paid 1400.
- **Cause.** The restatement takes the larger of the ledger's total and the record's, which here cover different captures. No later replay corrected a restatement.
- **Fix.** A replay whose record has captured more than a restated hold restates it again.
- **Open.** Until that replay, the hold has too much. The ledger gets only the record's sum, and a summary leaves gaps in the sequence of a hold's follow-ups, so it cannot tell which captures both have.
  Adding the two totals would count those twice for every complete record. A fix needs each capture in the settlement, and was not built.
- **Tests.** `TestCompleteReplayCorrectsAHoldThatAnIncompleteOneHasRestated`, and `TestHoldKeepsASurvivingCaptureThatTheRecordLacks`, which is expected to fail.
