# A truncated write-ahead log on a full disk costs the disk

- **Found by** a model that did not write the code, testing disks. `d572b19` has it too.
- **Symptom.** Segments were truncated in place under two running nodes with 4 MiB free. Both quarantined their disks, although only filler was lost, and the region needed a restore.
- **Cause.** The repair needs a new segment, and failed with ENOSPC. The node then reopened its storage, which discards the records in memory and rejects a short segment.
- **First fix, replaced.** Before it [closed its files](deleted-wal-closed-on-full-disk.md), the node copied deleted segments from their open files, and appended filler to a short segment whose frames were intact.
  That could not help if the truncation had removed frames.
- **Fix.** Memory has everything that the log has: each replica's last checkpoint and later entries, the node record and the witness table. So after a storage error or a stop, a node with any damaged
  file of the log writes one new segment from memory, and then a manifest that lists only that. It retries while that fails. This replaces the copy, the filler and the special case for unreadable segments, and also
  covers damaged blocks whose repair was interrupted.
- **Overwritten blocks.** The check at a stop first read no segment. A running node whose log was overwritten with 8 KiB of random bytes, and that got SIGTERM before its scrubber had read them, quarantined its disk.
  The check now reads the live frames (`TestWALWithOverwrittenFramesIsRewritten`).
- **Rejected.** Keeping the frames in the log's own memory would be simpler to reason about, but holds up to 100 MB twice on every healthy node.
- **Cost.** The node stays down until it has room for its entries since their checkpoints. It closes the deleted segments first, which frees their space. Killing it meanwhile loses the log, as before.
- **Tests.** `TestWALWithTruncatedFramesSurvivesAFullDisk`, `TestTruncatedWALSurvivesAFullDisk`, `TestCrashDuringARewriteHidesNoTruncatedFrame`.
