# A restore with an unmounted store lost the writes that the store had

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** The restoring hosts had the mount point of a `file://` store, but not the store. The restore found no restore point, fenced the region and exited with 0. It lost 3,167 confirmed deposits that the store had.
- **Cause.** A missing object passed for an empty slot, whatever directory it was missing from.
- **Fix.** For a restore or salvage, an object is missing only if the store has the directory `CLUSTER_ID/REGION`. Otherwise the command stops before the fence, and names `--full-history`. Each builder checks its own host.
  The first upload has always created that directory, and now a node does once it is ready. A return of all regions to a backup needs no store, so it skips the check.
- **Regression.** A node does that up to 250 ms late, so the restore of a dev cluster that had just started failed. A dev cluster now creates the directories first.
- **Rejected.** Creating the directory at a node's start would also create it on a replacement host that lacks the mount.
- **Cost.** A region of an earlier release that has never uploaded an object needs `--full-history`.
- **Second fix.** A host on which a node had once run without the mount had that directory on its own disk, and passed the check. With such a builder, a restore exited with 0 and kept none of 4,000 deposits, of which the store had about 3,000.
  Each node now leaves an empty directory `used-by-NAME` there when it is ready, and at each upload or read. A directory with exactly one of those counted as unmounted.
  That costs a `mkdir` per request to a directory store.
- **Third fix.** A host's own directory still passed with no marker, after an earlier release had run there, or with two, after two nodes had. The first has the same files as a small shared store
  of that release, so the restore cannot know, and now stops. A directory passes only with the markers of the region's nodes of three zones, or with `confirmed-by-operator`, which the error names.
  Zones are failure domains, so no host is in three. The check also precedes every read of a restore point, since a directory with an outdated one at each position has no missing object.
- **Its cost.** The restore of a store that only an earlier release has used, or that one of three zones has never marked, needs one `mkdir`. Without it, a return of all regions to a backup replays the
  backup's whole history. A directory that nodes of three zones have shared is the region's store by every test, also if they ran on one machine.
- **Tests.** `TestRestoreStartsAtRestorePoints` and the restore on nodes now also try an empty mount point. `TestRestoreAcceptsAStoreWithoutObjects` covers a new store.
  `TestRestoreRefusesADirectoryThatOnlyOneNodeHasUsed` restores with one marker, two, none and the confirmation. `TestDirectoryPassesTheCheckOnceNodesOfThreeZonesUseIt`,
  `TestDirectoryThatSeveralNodesOfOneHostHaveUsedFailsTheCheck`, `TestDirectoryThatOneNodeOfAnEarlierReleaseHasUsedFailsTheCheck` and `TestObjectReaderRefusesARestorePointOfAnUnmarkedDirectory` cover the check.
