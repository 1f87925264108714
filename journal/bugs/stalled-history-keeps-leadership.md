# A leader whose history writes stalled kept its shard

**Found by** a model that did not write the code, by reading. It suspected a loss, which a simulation refuted: no checkpoint completes during the stall, so the write-ahead log keeps every entry.

**Symptom.** Once 64 MiB of history wait for the disk, a replica stops applying. If its write-ahead log still syncs, a leader stayed in office, and answered nothing until the stall ended.

**Cause.** Only a slow write-ahead log made a leader hand over.

**Fix.** A backlog of history counts like it, and a node with one accepts no handover.

**Tests.** `TestLeaderWithBackloggedHistoryHandsOver`, `TestStalledHistoryWritesLoseNothingInPowerLoss`.
