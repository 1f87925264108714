# A busy one-core node kept 30 times `--local-history`

**Found** by a long run on many machines (journal/archive.md), and reproduced by a model that did not write the code: with 3,000,000 accounts at 40,000 payments/s and
16 MiB of local history, the nodes kept up to 548 MiB.

**Cause.** History is deleted only once an image covers it. The image, and the restore point that suspends it, ran only within a budget that shrinks as the node saturates.

**Fix.** Once the local history below the horizon is 1.5 times an image, or the local history if that is larger, the steps of the image, the restore point, the filter and the checkpoint
bypass the budget. They get one step per tick, and one more for each further half, up to four.

**Cost.** While a replica is behind, its payments share the core with those steps. Their latency was not measured.

**Tests.** `TestHistoryIsDeletedWithoutABackgroundBudget`.
