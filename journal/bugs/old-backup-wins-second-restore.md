# A backup from before a restore outranks an intact disk

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** A second restore that was given the first one's backup installed the backup's state, and dropped every write since, with a warning that blamed the good disk.
- **Cause.** Every backup ranked above every disk. Nothing recorded which history a source belongs to.
- **Fix.** A manifest records the last restore of each origin; that of an older backup comes from its `cluster.json`. A later history ranks first. Once the region has continued after a restore, an earlier source adds only what that restore kept, since ranking alone would still append discarded records to a shard that has no newer copy. The first version knew that only from a newer source or the opening, and the simulator found a closed region whose peers had new records on one shard only. So the peers' timestamps on all shards count too. An interrupted restore has discarded nothing, so its repetition uses the old disks whole. A source from a restore that the configuration lacks is an error, and so is a backup that contradicts its own history.
- **Test.** `TestSourceFromBeforeARestoreAddsOnlyWhatThatKept`, `TestRepeatedRestoreKeepsAllOfTheOldDisks`, `TestSourceFromAfterTheConfigurationIsAnError`, `TestBackupThatContradictsItsHistoryIsAnError`.
