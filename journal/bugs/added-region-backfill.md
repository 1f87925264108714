# An added region took its incomplete history for the whole

Covers `added-region-counts-for-two-regions-too-early`, `added-region-pays-repeat-again`, `added-region-feed-replays-history-after-latest`, `added-region-omits-freeze-reference`,
`added-region-refuses-unfreeze-of-inherited-id` and `restore-hangs-during-backfill-of-added-region`.

**Found by** models that did not write the code, with 30 MB of history before `add-region`, and mostly no fault.

**Cause.** A region opens with a copy of the accounts, and fetches the earlier history afterwards. Two sites tested for that, each for one origin on one shard, and the others not at all.

**Fix.** `LacksAnySeededHistory` is true while any origin's prefix is missing. It only changes to false, so a leader can test it before it proposes.

| Symptom | Now, while the predicate holds |
| --- | --- |
| A repeat with `match_any_region` paid again | A write that this region would decide anew gets a retryable error. |
| A feed cursor at `latest` was followed by the old history | The feed gives a retryable error. |
| A freeze had no reference or token name | Both come from another region. Below version 7, the read gets a retryable error. |
| The unfreeze of an ID that a successor had decided was refused | A retryable error. That is an apply rule, so it needs version 7. |
| A `two_regions` write was confirmed, and its funding then lost | The shard reports no coverage. From version 7, no shard of the region does: each reports the predicate to the coordinator, whose cut batches say when all have the history. Neither is stored. |
| `restore` waited forever for "uncommitted records" | A cluster's second region is committed only after its backfill, and a restore aborts an uncommitted one. Where only an added region has the end of a stream, as after the loss of all others, `restore` fails before the fence and names the offset. |

**Rejected.** Asking the other owners for a repeat would keep such writes available, but must reproduce the ledger's comparison of bodies, conflicts and tombstones outside the state machine.
An error from `restore` alone would leave the first region down. A flag in the cut would have changed a stored format for a fact that needs no agreement.

**Cost.** `add-region` of a second region takes as long as the backfill. New writes with `match_any_region` are unavailable under the added region's prefix until its backfill ends.
In an added region, each report and cut batch has 3 more bytes, and a new shard leader reports coverage only from its first cut batch, which is at most a second away.

**Tests.** `addition_backfill_test.go` in the simulator, all of which fail without the fix. `TestRegionIsAddedAfterARetirement` now starts with three regions instead of two,
since it needs a region that opens without its history. For the same reason, drawn seeds withhold no backfill from a second region.
