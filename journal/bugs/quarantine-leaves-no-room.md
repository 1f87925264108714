# A quarantine left no room to rejoin

**Found by** a model that did not write the code, testing disks.

**Symptom.** After a quarantine on a disk that was 80% full, the node failed with ENOSPC every second. The runbook allowed deleting the quarantine only once the region was healthy.

**Cause.** The quarantine and the new copy share a file system.

**Fix.** If the disk fills while the node runs and every group of the region has a leader, it deletes the files of the quarantine that its own process has made. The other replicas then have every committed entry.
The empty directory keeps the alert. A region that stays down keeps all its quarantines, and so does any earlier process's, which may hold writes from before a restore. Freeing only the indexes and images
would not have sufficed, since history is most of a large disk.

**Cost.** Such a disk can no longer be examined or salvaged.

**Test.** `TestFullDiskFreesItsQuarantineOnlyAfterRejoining`.
