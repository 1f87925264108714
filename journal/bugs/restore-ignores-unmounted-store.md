# A restore with an unmounted store lost the writes that the store had

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** The restoring hosts had the mount point of a `file://` store, but not the store. The restore found no restore point, fenced the region and exited with 0. It lost 3,167 confirmed deposits that the store had.
- **Cause.** A missing object passed for an empty slot, whatever directory it was missing from.
- **Fix.** For a restore or salvage, an object is missing only if the store has the directory `CLUSTER_ID/REGION`. Otherwise the command stops before the fence, and names `--full-history`. Each builder checks its own host.
  The first upload has always created that directory, and now a node does once it is ready. A return of all regions to a backup needs no store, so it skips the check.
- **Regression.** A node does that up to 250 ms late, so the restore of a dev cluster that had just started failed. A dev cluster now creates the directories first.
- **Rejected.** Creating the directory at a node's start would also create it on a replacement host that lacks the mount.
- **Cost.** A region of an earlier release that has never uploaded an object needs `--full-history`.
- **Limit.** A host on which a ready node has run without the mount has that directory on its own disk, and passes the check.
- **Tests.** `TestRestoreStartsAtRestorePoints` and the restore on nodes now also try an empty mount point. `TestRestoreAcceptsAStoreWithoutObjects` covers a new store.
