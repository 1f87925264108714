# The repair of a deleted index closed the last copy of the history

This covers `deleted-history-closed-by-index-repair`, `deleted-directory-discards-open-files` and `deleted-history-without-room-stops-node`.

**Found by** a model that did not write the code, testing disks.

**Symptom.** After `rm DATA_DIRECTORY/*` under all three running nodes, most of the history was gone. With the directory deleted too, the nodes discarded their disks.

**Cause.** A deleted log is copied from its open file in steps. A suspension of the replica, here for the missing index, dropped the remaining steps and closed the file. So did any reopening
of the storage, and the first failure to create a file in a deleted directory caused one.

**Fix.** A suspension and the driver both copy every history log that has lost its name before they close it, whether or not the node had noticed. If the copy fails, as on a full disk, the
driver keeps the files open and retries. A copy starts again if it is deleted too, and skips unreadable blocks. A deleted directory is created and locked again.
Postponing the suspension would have left every reopening.

The first fix needed room for both files, and so stopped a well-filled node for good, as a model that tested it found. The driver's copy now punches a hole behind each step, if the file has no other name.

**Cost.** The replica resumes only after the copy. Without hole punching, a node without room for it stays down until it has room, or is restarted, which discards the open files. SIGTERM allows the copy 2 s.

**Tests.** `TestAllFilesDeletedOnAllReplicasAreRestored`, `TestReopeningRestoresDeletedHistory`, `TestRestoreStartsAgainIfItsCopyIsDeleted`, `TestFilesStayOpenUntilDeletedOnesAreRestored`,
`TestDeletedDirectoryIsCreatedAndLockedAgain`, `TestMoveFreesOnlyADeletedFile`.
