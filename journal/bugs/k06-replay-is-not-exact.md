# K6: a replay is not exact (open)

**Found by** a model that did not write the code, reading the documents. Each part was then reproduced or ruled out in a test of the command against real ledgers.

| Part | State |
| --- | --- |
| Holds came back with other states or totals, and a void after an expiry left writes `unfunded`. | [Fixed](replayed-hold-state.md). |
| A replay ignores freezes. | No bug: the write was confirmed, and a later freeze must not undo that. |
| A lost write is dated at its replay, and its retry has that `timestamp`. | Open. Other regions have applied cuts past the first timestamp, and those are final. Returning it would also give a token that does not cover the write. |
| A lost hint stays lost. | Open. It has no ID and is in no record. It changes no balance. |
| A hold whose answer has no `hold_deadline` gets its whole timeout again. | Open. Its timestamp may have lagged by any amount, so an earlier expiry could be too early. |
| A replay that a second restore has summarized is `ambiguous`. | Open. The summary does not tell which writes had been replayed. |
| A summarized payment without an answer stays unreplayed, and the holds that the restore released on its shard stay so. | Open. Nothing proves that it is not one of their captures, and reopening could pay a merchant twice. |

One design for the last part was worked out and not built. If the remainders in the record add up to the amount that the restore released on an account, no capture is hidden there. That needs the
released amounts in the ledger's state and one reconciliation per account, and fails once a hold expires between the summary and the replay.

**Tests.** `internal/operator/replay/known_bugs_test.go` has an expected failure for each open part but the hint. It also shows the workaround for the last one.
