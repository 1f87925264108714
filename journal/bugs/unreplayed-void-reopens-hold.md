# A summarized void or refusal that no record has is forgotten (open for a period from before cluster version 5)

- **Found by** a model that did not write the code, testing the [name digest](k01-accept-unreplayed-pays-twice.md).
- **Symptom.** The record lacked a void and a refusal of a summarized period, and had all payments of their shard. The replay reopened the voided hold, and the retry of the refused transfer paid.
- **Cause.** A summary keeps only the effect of payments, and a shard was restricted only while one of those was unreplayed.
- **Failed attempt.** Consulting the digest after the last payment fixes the void. But it breaks complete records: an unanswered extension or void then keeps its hold released, and no retry ends that.
  The digest alone cannot tell a write without a line from one without an answer.
- **First fix.** A hold stayed released if the digest proved a further write of it, and no unanswered line named it. That failed once another name shared the hold's bucket, and did nothing for refusals.
  It still releases an expired or exhausted hold, which would otherwise show that state.
- **Fix.** Any name that remains in the digest now restricts its shard, as an unreplayed payment does, and `open` refuses. After the answered writes, the command reads the digests, and searches each bucket for a subset of the
  unanswered lines with its count and sum. If all buckets have one, it replays a refusal named `restore-complete-…`, which discards the digest. That refusal is in the stream, so a later restore discards the digest too.
  For the same reason, a replayed refusal now stores its first timestamp. The digest omits the voids and restatements of restores. After several restores, the search also tries the writes from before the last but one, whose replay may be summarized.
- **Rejected.** Removing each unanswered write from the digest removes it twice if a later run has its answer, and the ledger can prove only a name that is alone in its bucket.
- **Cost.** A record that lacks such a line needs `open --accept-unreplayed`, and holds in the same buckets stay released until the line is replayed. So does a complete one if the search gives up, which takes
  four or more remaining names in one of the 128 buckets, and hundreds of other unanswered lines there. Each refusal in a restored region is decoded once more.
- **Open.** A period has no buckets if it was summed below cluster version 5. Nothing then tells that a line is missing, as for [a lost write](k04-unreplicated-writes-need-replay.md).
  The sums cannot replace the digest. A refusal changes none. And take a record with a confirmed hold and an unanswered second one of the same amount: the sums are the same if the second never arrived, and if it was
  confirmed after a void of the first that has no line. Keeping the first hold released would be wrong in one history, and reopening it is in the other.
- **Later fixes.** An unanswered line also stood for a missing refusal with its ID on another account. A refusal now adds a second name, derived from its account's ID. That costs the search over half of its reach: beside 10,000 other
  unanswered lines it completed 50 unanswered refusals, but not 100, and before it completed 150, but not 300. The digest also omitted refused freezes, unfreezes and rights changes, so `open` did not notice a missing one.
  After `open --accept-unreplayed`, their retries were still decided anew. A restricted shard now rejects such a write unless the digest excludes its name, or the second name that a refusal of it would have.
  So while hundreds of writes are unreplayed, a freeze needs a time-ordered ID, and without a digest one with the suffix that the error names.
  A model that tested this found (`freeze-with-default-id-rejected`) that the CLI then advised only a retry with the same ID, which fails until the replay is complete. It now says so, and when another ID is safe (`TestAdviceForAnUnknownOutcomeDependsOnItsCause`).
  Freezes are not exempt, since one can be refused for an unknown account or at the limit of freezes, and its retry would then take effect.
  An unanswered line also stood for a missing hold, adjustment or void with the same IDs on another account of the shard. Those postings have only the account's key, so they now add a name that is derived from it, and a lookup
  returns the key to the command. Beside 10,000 other unanswered lines, the search now completes 50 unanswered holds, but not 100. Before, it completed 150, but not 300.
- **Fix for new clusters.** They had three kinds of periods without buckets.
  - One that a shard has summed [right after its rebuild](summarized-repayment-charged-twice.md).
  - One that includes an earlier summary. A net change dropped its digest at any summary. It now adds that summary's digest, and drops its own only if the payment counts then differ, as they do if the summary had none.
    Such a period has the name of a refusal twice if it also includes the first replay, so the command's search now tries every earlier refusal.
  - One whose replacement has no room. With deposits to distinct accounts and one void, and no marker between them, that happened for names of up to five characters, from 5 to 30 deposits on, and never for longer ones.
    The restore now appends such a digest to the stream, in a grant of nothing. That replaces the form of the digest without its checksum. The debts stay in the replacement, since later repayments must follow them.
    The posting is lost only if the region is lost again, and the replacement survives without the records that followed it.
- **Tests.** `TestVoidAndRefusalInASummaryOfASummaryNeedTheirLines`, `TestVoidAndRefusalAmongShortRecordsNeedTheirLines` and `TestRebuiltShardHasTheDigestThatItsReplacementLacks` cover that fix.
  `TestShardIsRestrictedExactlyWhileTheRecordLacksASummarizedWrite` draws histories, missing lines and a second restore; 1,500 seeds passed. The other tests in `period_completion_test.go`,
  and `TestSummarizedVoidAndRefusalWithoutALineAreNotDecidedAnew`, `TestSummarizedRefusalOfAnyKindNeedsALine` and `TestRestrictedShardDoesNotDecideARefusedUnfreezeAnew` in the simulator.
  `TestHoldStaysClosedIfASummaryWithoutADigestHasItsVoid` is expected to fail.
