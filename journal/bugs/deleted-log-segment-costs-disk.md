# Open: a node can lose its disk at a power loss after the repair of deleted files

- **Found by** simulator seed 90287, one of about 5,600 in its series. It has not been tried on real processes.
- **Symptom.** Files were deleted under all running replicas of `eu`. `eu-2` repaired `wal.000002` and `wal.000006`, and reported no pending repair. After a power loss 3 s later, it found `wal.000003` missing,
  which makes a node quarantine its disk. If that happened to two replicas of a group, the region would need a restore.
- **Cause.** Unknown. The node logged no damage of that segment, so it may not have noticed its deletion.
- **Fix.** None was tried.
- **Test.** `TestDiskSurvivesAPowerLossAfterTheRepairOfDeletedFiles` is expected to fail. `go run ./cmd/escrowsim --seed 90287 --log` replays it.
