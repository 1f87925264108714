# A truncated write-ahead log on a full disk costs the disk (partly open)

- **Found by** a model that did not write the code, testing disks. `d572b19` has it too.
- **Symptom.** Segments were truncated in place under two running nodes with 4 MiB free. Both quarantined their disks, although only filler was lost, and the region needed a restore.
- **Cause.** The repair needs a new segment, and failed with ENOSPC. The node then reopened its storage, which discards the records in memory and rejects a short segment.
- **Fix.** Before it [closes its files](deleted-wal-closed-on-full-disk.md), the node verifies the durable frames of each short live segment. If all are intact, it appends filler, and retries while that fails.
  A short spare segment is dropped from the manifest.
- **Cost.** The node stays down until it has room for the filler.
- **Still open.** If the truncation removed frames, the only copy is in memory, and a storage error before the end of the repair discards it. Filler would make that pass for a shorter log, so the disk is quarantined.
  A fix must keep the replicas' state after a storage error until there is room, which every such error now discards. It was not attempted, for lack of time to test it.
- **Tests.** `TestWALRestoresTruncatedFiller`, `TestWALRestorationNeverHidesTruncatedFrames`. `TestWALWithTruncatedFramesSurvivesAFullDisk` is expected to fail.
