# A restart discarded the filter that a new replica had loaded

**Found** by a model that did not write the code, testing the archive. After all disks had been replaced, a rolling restart during an outage of the store left a quiet shard without a leader.

**Cause.** No checkpoint followed the load, so the restart removed the filter's files.

**Fix.** A complete filter that the last checkpoint lacks causes a checkpoint.

**Cost.** One checkpoint per new replica.

**Tests.** `TestLoadedFilterSurvivesARestartWhileTheStoreIsDown`.
