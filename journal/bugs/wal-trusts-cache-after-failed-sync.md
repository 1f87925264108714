# After a failed sync, the write-ahead log took a cached frame for durable

- **Found by** a model that did not write the code, with an in-memory file system that treats a failed `fsync` as Linux does: reads return the dropped writes, and later syncs succeed without them. It was not shown on a real device.
- **Symptom.** The reopened log had the frame of the failed commit, and synced the file. After a later power loss it lacked that frame, and was corrupt if another had followed.
- **Scope.** It needs a cache between the log and the disk, as on a file system that rejects or ignores `O_DIRECT`.
- **Fix.** Recovery writes the last frame again. Only that one can be affected, since the log stops at the failure. History logs and indexes already rewrite everything after their last durable state.
- **Cost.** One write and one sync per start.
- **Also tried, without a find.** The crash tests of the log, the index and the write-ahead log with that file system, and 120 simulator seeds with disk errors and power losses. A full disk while a prefix is freed. Sectors that tear while the log changes its format.
- **Tests.** `TestWALStoresARecoveredFrameWhoseSyncHadFailed`, `TestWALSurvivesAPowerLossWhileItsFormatChanges` and `TestLogSurvivesAFullDiskWhileItFreesItsPrefix`.
