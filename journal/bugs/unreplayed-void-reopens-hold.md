# A summarized void or refusal that no record has is forgotten (open in part)

- **Found by** a model that did not write the code, testing the [name digest](k01-accept-unreplayed-pays-twice.md).
- **Symptom.** The record lacked a void and a refusal of a summarized period, and had all payments of their shard. The replay reopened the voided hold, and the retry of the refused transfer paid.
- **Cause.** A summary keeps only the effect of payments, and a shard is restricted only while one of those is unreplayed. Other writes are then lost [like unreplicated ones](k04-unreplicated-writes-need-replay.md).
- **Failed attempt.** Consulting the digest after the last payment fixes the void. But it breaks complete records: in `TestHoldTable`, an unanswered extension or void then keeps its hold released, so a
  merchant is not paid, and no retry ends that. The digest cannot tell a write without a line from one without an answer.
- **Fix, for holds.** The command can tell them apart, and sets `has_all_answers` in a hold's settlement if no unanswered or listed line names it. If the digest then proves a further write of that hold,
  the hold stays released, or is released if it was expired or exhausted, and `replay` lists it as `ambiguous`. Any line of that write, also one without an answer, ends that in the next run.
  The digest is now kept for a period without payments, and after the last one.
- **Cost.** If the missing write is an adjustment, the hold's captures get `hold_closed` until its line is replayed.
- **Open.** Only a proof keeps a hold released, since a doubt would do so for complete records too. There is none if another unreplayed name shares the hold's bucket (one of 128), if the period has no digest,
  or if an earlier restore follows the hold, whose own postings no record has. The void's ID stays unknown, and a refusal is decided anew: a leader has no record, so rejecting the names in the digest
  would also reject every retry of an unanswered write, which the procedure prescribes. A further command that removes the unanswered writes from the digest would allow that
  for the names that it can prove. It was not built.
- **Tests.** `TestHoldStaysClosedIfTheRecordLacksItsSummarizedVoid` and `TestUnansweredHoldOfAnotherAccountLeavesNoHoldReleased`.
  `TestSummarizedRefusalThatTheRecordLacksIsNotDecidedAnew` and `TestHoldStaysClosedIfTheRecordLacksItsVoidAndOtherWrites` are expected to fail.
