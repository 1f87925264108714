# A storage error closed the last copy of a deleted write-ahead log

- **Found by** a model that did not write the code, testing disks. `d572b19` has it too.
- **Symptom.** `wal.*` was deleted under running nodes with 20 MiB free. Two or three nodes quarantined their disks, and the region stayed down after the disks were enlarged.
- **Cause.** The repair needs a new segment, and failed with ENOSPC. Before it reopened its storage, the node copied only its [deleted history](deleted-history-closed-by-index-repair.md), and then closed the unlinked segments.
  Any other storage error, or SIGTERM, before the end of the repair did the same.
- **Fix.** The node first copies each live segment that has lost its name, and rewrites the manifest if it is missing or lists a missing file. It keeps the files open and retries while that fails. A copy gets the name only
  when it is complete, since recovery could take a part for a shorter log.
  A [rewrite from memory](truncated-wal-quarantined-on-full-disk.md) has since replaced the copy.
- **Cost.** The copy needs room for one segment, usually 16 MiB. Until it has that, the node stays down, and a restart discards the open files as before.
- **Tests.** `TestWALRestoresDeletedFilesBeforeClosingThem`, `TestWALRestorationIsRepeatableAndDurable`, `TestWALRestorationWritesNothingWithoutADeletion`, `TestReopeningRestoresDeletedWAL`.
