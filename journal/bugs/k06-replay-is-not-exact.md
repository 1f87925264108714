# K6: a replay is not exact (open in part)

**Found by** a model that did not write the code, reading the documents. Each part was then reproduced or ruled out in a test of the command against real ledgers.

| Part | State |
| --- | --- |
| Holds came back with other states or totals, and a void after an expiry left writes `unfunded`. | [Fixed](replayed-hold-state.md). |
| One summarized payment without an answer kept all holds of its shard released, and blocked all plain IDs and the refunds of all earlier payments. | Fixed; see below. |
| A replay ignores freezes. | No bug: the write was confirmed, and a later freeze must not undo that. |
| A lost write is dated at its replay, and its retry has that `timestamp`. | Inherent. The restored region's next cut passes the first timestamp before any replay can run, and statements up to a cut are final. Entries at the first timestamp would change those. |
| A lost hint stays lost. | Inherent, as for [every write that no record has](k04-unreplicated-writes-need-replay.md). It changes no balance. |
| A hold whose answer has no `hold_deadline` gets its whole timeout again. | Inherent. Its timestamp may have lagged by any amount, and only the lost region could have learnt by how much. An earlier expiry could refuse a capture that is in time. |
| A replay that a second restore has summarized is `ambiguous`. | Open. The name digest can prove that a write is absent, but not that it is present. The command lists the write, and changes nothing. |

**The unanswered payment.** Nothing proved that it was not a capture of a given hold, and reopening could have paid a merchant twice. The
[name digest](k01-accept-unreplayed-pays-twice.md) of the period now does, since it has the name of the hold of every summarized follow-up. A hold stays released only if the digest may contain its name. That is so
if one of its own follow-ups is unreplayed, if an unreplayed write of another account has its name, or if several unreplayed names share its bucket. Without a digest, all holds stay released as before.

An earlier design compared the remainders in the record with the amount that the restore had released on the account. It is unsafe: an unanswered hold and an unanswered capture of the same amount cancel out.

**Tests.** `TestUnansweredPaymentInASummaryAffectsNoOtherHold` runs every history and summary of the hold table beside an unanswered deposit. `TestHoldStaysReleasedWhileItsSummarizedFollowUpIsUnreplayed` and
`TestSummaryOfAnEarlierVersionKeepsHoldsReleasedUntilItsLastPayment` cover the holds that stay released. `internal/operator/replay/known_bugs_test.go` has an expected failure for each remaining part but the hint.
