# A node retried the copy of an unreadable write-ahead log forever

- **Found by** a model that did not write the code, testing the fix of [deleted-wal-closed-on-full-disk](deleted-wal-closed-on-full-disk.md), which caused it. No release has it.
- **Symptom.** A node's device failed and was detached before the node had closed its files. With a new disk at the same path, it logged `cannot copy deleted files` every second, and never rejoined.
- **Cause.** The open segments had lost their names, so the node tried to copy them, and every read failed.
- **Fix.** The node skips a segment that is still unreadable after the directory has accepted a write, which is also how recovery rules out a temporary failure of the device. It then writes no manifest, so the disk
  counts as empty or is quarantined. No part of a segment is copied, since it could pass for a shorter log.
- **Test.** `TestWALRestorationEndsOnlyIfASegmentStaysUnreadable`.
