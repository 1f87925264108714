# Open: a quarantine leaves no room to rejoin

This also covers `full-disk-deletes-last-history-copy`, which the failed fix caused.

**Found by** models that did not write the code, testing disks and then that fix.

**Symptom.** After a quarantine on a disk that is 80% full, the node fails with ENOSPC every second. The region serves on two replicas.

**Cause.** The quarantine and the new copy share a file system.

**Failed fix.** A node with a full disk deleted its quarantine once every group had a leader. That passed the script, and was undone: a leader has every committed entry, but its history may be damaged.
With one block damaged on both peers, the quarantine had the last copy, and a restore then lost a confirmed deposit.

Freeing only the ranges that the new copy has received was not built. The node discards an unfinished copy when it reopens, and a quarantine with holes cannot be replayed alone. Indexes and images are too small a part of a large disk.

**Why no safe fix is small.** The two copies do not fit, so any fix must delete or change quarantined bytes before the new copy is complete. If the region's other disks fail in that interval, a restore has neither a whole
quarantine nor a whole copy. Continuing the new replica on the quarantined logs is no better: they may be damaged, or have a tail that only this disk has and that the copy would overwrite. Waiting costs the third replica, and loses nothing.

**Now.** The node deletes nothing. Its error names the remedy, which is to move the directory, and so does the runbook.

**Test.** `TestFullDiskKeepsItsQuarantine`, whose last assertion is expected to fail.
