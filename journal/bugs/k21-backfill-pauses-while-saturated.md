# Backfill paused for as long as a shard was saturated

**Found by** a model that did not write the code, reading it. Entries, statements and backups fail until the backfill ends. It was reproduced in a unit test only.

**Cause.** A leader proposed no backfill while a full entry was waiting.

**Fix.** A saturated leader still proposes one step of 32 KiB every 50 ms.

**Cost.** Up to 640 KiB/s of a saturated shard's log. The 380 MB of a ten-minute partition at peak would take ten minutes at that rate.

**Test.** `TestSaturatedShardStillProposesBackfill`.
