# K6: a replay is not exact (open in part)

**Found by** a model that did not write the code, reading the documents. Each part was then reproduced or ruled out in a test of the command against real ledgers.

| Part | State |
| --- | --- |
| Holds came back with other states or totals, and a void after an expiry left writes `unfunded`. | [Fixed](replayed-hold-state.md). |
| One summarized payment without an answer kept all holds of its shard released, and blocked all plain IDs and the refunds of all earlier payments. | Fixed; see below. |
| A replay ignores freezes. | No bug: the write was confirmed, and a later freeze must not undo that. |
| A lost write is dated at its replay, and its retry has that `timestamp`. | Inherent. The restored region's next cut passes the first timestamp before any replay can run, and statements up to a cut are final. Entries at the first timestamp would change those. |
| A lost hint stays lost. | Inherent in the record's format. A hint has no ID, no timestamp in its answer and no line in the record. So two histories that differ only in a lost hint leave the same sources and records, and no replay is right for both. Only a new API could log it. It changes no balance. See below. |
| A hold whose answer has no `hold_deadline` gets its whole timeout again. | Inherent. Its timestamp may have lagged by any amount, and only the lost region could have learnt by how much. An earlier expiry could refuse a capture that is in time. |
| The lookup of a summarized adjustment had a `held_change` of 0. | Fixed: it omits that, as it does an unknown `expire_time`. |
| The lookup of a lost void of an expired hold shows the remainder as `released`. | Open. No record has the expiry, so the replayed void precedes it. The hold's own totals are right. |
| The retry of a hold that the `replay` of d572b19 has reopened has the timestamp of the reopening. | Fixed at cluster version 5 for new replays, whose parts are marked as restatements. Fixed for the earlier ones too; see below. |
| A lost forwarding transfer from before an account's last four closures is not repeated. One that no debit has spent follows a later freeze or closure of its own region, if the record lacks the earlier closure. | [Fixed](replay-forwards-between-writes.md): the replay reads the closures from the history. |
| A lost forwarding transfer that no debit has spent follows another region's concurrent freeze or closure. | Inherent. `TestReplayOfAnUnspentCreditAfterAConcurrentFreeze` runs two histories with the same writes and answers, of which only one has forwarded. |
| A credit is forwarded although a freeze or closure right after it had overtaken the forwarding. | [Open](replay-forwards-credit-that-own-freeze-kept.md). The replay lists the transfer if the account is still frozen. |
| A replay that a second restore has summarized is `ambiguous`. | Fixed, unless the digest cannot prove it; see below. |

**The reopened hold.** The reopening is a further completion, and a lookup by name returns the newest part. Giving that the first part's timestamp passed the ledger's and the replay's tests, but committed entries
apply by that field, as in `isMissedByReopenedHold`, so replicas of two releases could diverge. The lookup therefore returns it in `Record.AnswerTimestamp`, which only the answer to a retry uses. That is the timestamp of the earliest
whole part, which a retry had before the reopening. No format or state changes. `TestRetryOfAReopenedHoldHasItsFirstTimestamp` shows it. On real processes, after a restore and replay by d572b19, the retry had its first timestamp in both regions,
at versions 4 and 5 and after a capture. Without the fix it never had.

**The hint.** A client could add a line for it, but a replay could not order that line. Take a lost hint A and a surviving hint B for the same account and region. Only one that is confirmed later replaces the other, and their answers
have no timestamp. A may also precede B: A lost by a first restore, and B set after it. Sending A again is right in one history, and revives a replaced hint in the other. Nor does the answer have the start of its duration.

**The unanswered payment.** Nothing proved that it was not a capture of a given hold, and reopening could have paid a merchant twice. The
[name digest](k01-accept-unreplayed-pays-twice.md) of the period now does, since it has the name of the hold of every summarized follow-up. A hold stays released only if the digest may contain its name. That is so
if one of its own follow-ups is unreplayed, if an unreplayed write of another account has its name, or if several unreplayed names share its bucket. Without a digest, all holds stay released as before.

An earlier design compared the remainders in the record with the amount that the restore had released on the account. It is unsafe: an unanswered hold and an unanswered capture of the same amount cancel out.

**The summarized replay.** Names prove that a write is absent, and such a write is now applied. They cannot prove that it is present, since another account may use the ID. So the digest also has a 64-bit sum over the name,
account and amount of its payments. If the ambiguous payments, with any subset of the unanswered ones, have that count and sum, the command records them and the period's holds at the period's end. Adjustments and voids are
applied again. The writes stay `ambiguous`, and nothing changes, if the period has no digest, if it has a payment without a line or a reconstructed part of one, or if it has only some of very many. So does the rest of a partial write, which no digest has.
A model that did not write the code found that the first version failed under load: it omitted the summarized captures that wait for an ambiguous hold.
This costs one more hash per summed payment, and 8 bytes per digest.

The period's end can lie in the lost period of the first restore, whose repairs have such timestamps. The ledger then took it for a lower bound, and answered `ambiguous` despite the proof, in about 2% of the seeds of the joint restore's random tests.
The command now marks those writes with `is_summarized`. `TestSummaryThatEndsInAnEarlierLostPeriodIsRecorded` shows it.

**Failed attempt at the rest of a partial write.** The digest got a name for each completion, and the replay recorded the write if that name was alone in its bucket. Of 3,000 seeds of
`TestPaymentsAndHoldsSurviveTheSummaryOfTheirReplay`, 141 instead of 326 then ended `ambiguous`, but 29 failed. In some, the name stayed in the digest and restricted the shard, with nothing listed. In others, a captured hold
came back as `expired`, with nothing captured. That trades a listed write for a wrong answer, so it was reverted. The opposite proof is not available either: a period stores an empty digest like a missing one.

**Tests.** `TestPaymentsAndHoldsSurviveTheSummaryOfTheirReplay` draws histories, losses and incomplete first records; 12,000 seeds passed. The other tests in `summarized_replay_test.go`, and `TestSummarizedReplayIsRecordedOnce`
in the simulator. `TestUnansweredPaymentInASummaryAffectsNoOtherHold` runs every history and summary of the hold table beside an unanswered deposit. `TestHoldStaysReleasedWhileItsSummarizedFollowUpIsUnreplayed` and
`TestSummaryOfAnEarlierVersionKeepsHoldsReleasedUntilItsLastPayment` cover the holds that stay released. `internal/operator/replay/known_bugs_test.go` has an expected failure for each remaining part but the hint, which has `TestLostHintIsBackAfterTheReplay` in the simulator.
