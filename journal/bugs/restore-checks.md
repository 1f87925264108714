# A restore installed whatever it had rebuilt

- **Found by** a model that reviewed the bugs of restores, most of which ended with exit status 0.
- **Symptom.** A region was fenced and restarted with balances that differed from the inflow, or with a held amount that stopped its nodes at the hold's expiry.
- **Cause.** Nothing examined the result.
- **Fix.** Before it writes a disk or fences anything, a restore reopens each shard from its files and checkpoint, as a node will. It stops unless the balances sum to the net inflow and each held amount equals its open holds.
  - The rebuild stops at a repair that a marker covers, at a second outcome of an ID, and at cuts on which the shards disagree. IDs are compared where a repair is added, since the running hash ties the rest of a stream to one history.
  - `--accept-failed-checks` is for a region that had such a defect before its loss, and could otherwise never be restored.
  - Remote postings that are still staged are not applied on trial: after a long outage that is the whole backlog.
  - Working on the cuts showed one more bug. A shard whose copy ended before a gap in the cut numbers, which a restore of all regions leaves, stayed behind the others.
- **Cost.** One load of each shard's account image, and one audit.
- **Tests.** `TestFailedCheckWritesNoDisk`, `TestChecksFindMoneyAndHeldAmountsWithoutACause`, `TestCutsOfDifferentHistoriesAreAnError`, `TestShardCatchesUpAcrossSkippedCutNumbers`. Every simulated restore runs the checks.
