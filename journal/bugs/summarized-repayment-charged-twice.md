# A second restore charged an advance again (open for a period from before cluster version 5, after `--accept-failed-checks`)

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** A restore added an advance of 900, and the replay repaid it. A second restore had that repayment only in a summary, and withdrew 900 again. `open` was refused for good, since no client has a line of a repayment.
  A summarized advance whose repayment was lost left the account with the money twice.
- **Cause.** A rebuild derives the debts from the postings of advances, and a net change summed those like any deposit or withdrawal.
- **Fix.** The [name digest](k01-accept-unreplayed-pays-twice.md) now has their number, and their sum by account. The rebuild adds those sums to the debts, and expects no replay of them.
- **Rejected.** Carrying them verbatim would make a receiver apply a posting that moves money outside the sums, which no other kept record does.
- **Cost.** A few bytes of a net change per account with an advance.
- **Second fix.** A model that tested the first found `many-advances-drop-digest`: the debts of 400 accounts fitted no space between the openings of a long period. The restore dropped the digest, and withdrew all 400 repayments again.
  If the debts do not fit into one summary, each now gets a further one without an amount.
- **Third fix.** A period has no digest if it was summed below cluster version 5, includes an earlier summary, or is too short for about 30 bytes, and as many per account with an advance. Nothing then tells whether a debt was repaid. Cancelling it instead would create money if it was not.
  So the restore now stops before the fence if it would replace such a period that has payments and follows the start of an earlier restore's lost period. A digest that only lacks space, and has no advance, stops nothing.
  On real processes, d572b19 made the first restore and the summary, and the second restore stopped with that error.
  A model that read this found that the error preceded the other checks, whose failures the same flag then accepted unseen. It now lists those of all regions too (`TestUnknownAdvancesHideNoFailedCheck`).
- **Cost of that.** It also stops if the earlier restore had no advance, which no surviving record proves: the advance itself may be in the summary.
- **Open.** `--accept-failed-checks` continues, and lists the period in the report. The repayment is then withdrawn again, or the advance never. A net change has only each account's sum, which is the same for a repayment and
  a client's withdrawal, and no record has a line of a repayment.
- **Failed attempt.** A debtor repays whenever it has a local share, so the rebuild cancelled the debt of each account that had one after the summary. That passed the expected-failure test, in which the account keeps 300.
  But once it had also spent those 300, it still owed 900 instead of 0, and after repaying 800 it owed 900 instead of 100. By the code, a grant that the lost region had not applied also leaves a share beside an unpaid debt,
  whose cancellation would create money. It was reverted.
- **No rebuild can be right.** With a debt of 900, take two deposits of 400 and their repayments, or two of 450 and theirs. Both periods have four payments and a sum of 0, so their summaries without a digest are equal.
  The debts are 100 and 0. The clients' record has the deposits, but without a digest nothing shows which of them the lost replay had applied.
- **Fix for new clusters.** The debts were also dropped if the period included an earlier summary. A net change now [keeps that summary's digest](unreplayed-void-reopens-hold.md), so no debt is inferred. Lack of room would
  still stop the restore, but no test has shown it: a repayment's name alone has 37 bytes, and its debt needs fewer.
  That seemed complete, until 1 of 800 seeds of the joint restore stopped, as it also did before. A rebuilt shard has no version until its leader commits one, and a net change from that moment omitted its digest, for nodes of version 4.
  No such node can run any more, so that condition is removed.
- **Tests.** `TestRepaymentInASummaryOfASummaryIsNotRepeated` and `TestRelayedNetChangeHasTheNameDigestOfItsRange` cover that fix. `TestDebtOfAnAdvanceSurvivesASummary` draws what is summarized and repaid; 1,000 seeds passed. `TestDebtsOfManyAdvancesSurviveASummaryWithOpenings` covers the second fix.
  `TestRestoreStopsIfASummaryMayHideAnAdvance` covers the third. `TestRepaymentInASummaryWithoutADigestIsNotRepeated` rebuilds despite it, and is expected to fail.
