# A summarized void or refusal that no record has is forgotten (open)

- **Found by** a model that did not write the code, testing the [name digest](k01-accept-unreplayed-pays-twice.md).
- **Symptom.** The record lacked a void and a refusal of a summarized period, and had all payments of their shard. The replay reopened the voided hold, and the retry of the refused transfer paid.
- **Cause.** A summary keeps only the effect of payments, and a shard is restricted only while one of those is unreplayed. Other writes are then lost [like unreplicated ones](k04-unreplicated-writes-need-replay.md).
- **Failed attempt.** Consulting the digest after the last payment fixes the void. But it breaks complete records: in `TestHoldTable`, an unanswered extension or void then keeps its hold released, so a
  merchant is not paid, and no retry ends that. `TestSummarizedFollowUpTakesEffectInALaterRun` fails too. The digest cannot tell a write without a line from one without an answer.
  A fix needs a replay that removes unanswered writes from the digest, and proof that each is no payment.
- **Test.** `TestHoldStaysClosedIfTheRecordLacksItsSummarizedVoid`, which is expected to fail.
