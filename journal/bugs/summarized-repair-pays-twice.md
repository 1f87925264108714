# A replay paid again what a second restore had summarized as a repair

- **Found by** `TestReplayAfterAJointRestoreGivesEveryBalance`, in 2 of 600 seeds.
- **Symptom.** A first restore had reconstructed the debit of a surviving credit. A second one kept that repair only in a summary. The replay applied the payment again, and listed nothing.
- **Cause.** The replay of a write from an earlier lost period looked for summarized periods that end after the write's timestamp. A repair keeps that timestamp, so a period can end exactly there.
- **Fix.** From cluster version 5, such a period counts too. The write is `ambiguous`, like any other summarized repair.
- **Test.** `TestRepairAtTheEndOfASummarizedPeriodIsNotAppliedAgain`.
