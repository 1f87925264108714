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
  Each node now leaves an empty directory `used-by-NAME` there when it is ready, and at each upload or read. A directory with exactly one of those counts as unmounted.
  That costs a `mkdir` per request to a directory store. A shared store that only one upgraded node has used is refused too, and the error says how to mark it.
- **Open.** A host's own directory passes if it has no marker, since only an earlier release has written it, or two, since two nodes have run on that host. The first has the same files as a small shared store of that release,
  which must pass, so nothing in it tells them apart.
- **Tests.** `TestRestoreStartsAtRestorePoints` and the restore on nodes now also try an empty mount point. `TestRestoreAcceptsAStoreWithoutObjects` covers a new store.
  `TestRestoreRefusesADirectoryThatOnlyOneNodeHasUsed` and `TestDirectoryPassesTheCheckOnceASecondNodeUsesIt` cover the markers. `TestDirectoryThatOneNodeOfAnEarlierReleaseHasUsedFailsTheCheck` is expected to fail.
