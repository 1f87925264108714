# Repair of damaged files

## The problem

At 99caaee, one bad checksum in any file quarantined the node's whole disk. With one flipped bit in shard 0 on `us-1` and one in
shard 1 on `us-2`, a read quarantined `us-1`, its rebuild read the other bit, and the region had lost its majority. Nothing read old
history, so such bits could accumulate for years. A failed read of a mapped index filter was a SIGBUS.

## Who stops when a reader fails

| Option | Verdict |
| --- | --- |
| Rebuild only the damaged replica, under a new Raft ID | Rejected. Two damaged blocks of one shard on two nodes still lose the majority, and one bit costs a copy of the whole history. |
| Restart the node's core, and repair at start-up | Rejected. Two such nodes stop every shard for the duration of a replay. |
| Make every reader retry | Rejected. The state machine can fail halfway through an entry, and about ten other readers would each need a way back. |
| Suspend the replica, repair, and resume from its checkpoint under the same Raft ID | Chosen. It is the recovery from a crash, which is already tested, and it works for any reader. A leader that finds damage costs its shard one election. |

Readers carry on after a failed read, and relied on the node stopping. So the node drops all messages of that turn. Without that
(the planted bug `answer_after_failed_read`), a seed returned a page of entries that lacked a confirmed write.

A suspended replica serves the blocks under its checkpoint. Otherwise two replicas that cannot open would wait for each other while the
third is down. A block's checksum is seeded by its file name and position, so a peer's block is verified and written as it is.

## Derived files

A run does not record which arrivals it covers, and the oldest run is the largest, so the whole index is rebuilt. The replay runs in the
steps that already followed a snapshot, while the replica votes. A damaged image or run must never be replaced under the same name: the
durable checkpoint still describes the old content, and the new blocks would have valid checksums.

## The write-ahead log

No peer has its frames. A running node has all of it in memory, so it writes new base records. For a stopped node:

| Option | Verdict |
| --- | --- |
| A second copy, or a parity block per frame | Rejected. It doubles the bytes of a one-block commit. |
| Correct one bit from the CRC32C alone | Rejected. 32,768 of 2^32 syndromes look like one bit, so one torn block in 131,072 would be accepted as a frame. |
| The same, confirmed by a 64-bit hash of the frame | Chosen, at 14 bytes per frame. It also covers the last frame, whose loss the witnesses take for a rollback. Frames of 99caaee have no hash, and are not corrected. |

## The scrub

One direct read of 256 KiB per 100 ms. `BenchmarkScrubStep`, three runs on a busy 32-core AMD EPYC: 145, 179 and 184 µs of CPU and 340 to
421 µs of elapsed time per read, so under 0.2% of a core. It was not measured on a one-core machine. It starts at a random byte, which
needs no stored position.

## Deleted, replaced and truncated files

At 72d9fb2, a lost segment was treated like a flipped bit: new base records went into the same unlinked file, and the manifest still
listed it. The next start failed with `wal.000001 ... is missing`. A deleted history log was fetched from a peer into a new inode, while
the log appended to the old one. Spare segments were not scrubbed, and nothing was noticed before the scrub's pass came to the file.
Now one `stat` per file and second compares the inode and the size with those of the open file.

| Option | Verdict |
| --- | --- |
| Recreate a lost segment under its name | Rejected. After a crash, an empty newest segment reads as a shorter log, where a missing one is detected. |
| Retire any damaged segment: switch to a spare, write base records, drop it from the manifest | Chosen. It replaces the partial scrub ranges. `wal_repairs` counts it only once the manifest is durable. |
| Reopen a deleted history log, and fetch it from a peer | Rejected. If it is deleted on all three replicas, closing it destroys the last copy. |
| Copy it from the open file, in steps of 1 MiB between the appends | Chosen. A truncated log still needs a peer. |

A frame that ended exactly at the end of a truncated segment would restore its size, so the last block stays unused.
An older copy written over a segment or the manifest has valid checksums, so the scrub also compares frame sequences and the manifest's content.

The alarm for a quarantined disk is derived from the `quarantine-*` directories. A counter would not survive the restart, and a record
in the new write-ahead log would need a command to clear it.

## Salvage

At 72d9fb2, the first error ended `salvage`. Now each shard is salvaged by itself, from as much as remains:

| Damage | Result |
| --- | --- |
| Index or image | Rebuilt; nothing is lost |
| One bit per block of history | Corrected from the CRC32C. The trailer's version field and the stream's running hash confirm it. |
| More of a stream | The bytes after it are kept as fragments, and a restore fills the gap from another copy. A prefix alone would drop the unreplicated end because of an old block that every peer has. |
| History that the replay needs | The entries from the first that fails are lost. The replay restarts, since that entry may be half applied. |
| Frames or files of the write-ahead log | Each key's last intact base record, with its records up to the next lost frame. Later ones could follow entries that the lost frame overwrote. The streams then continue with the full blocks in their files. |

Opening a log truncates it to its checkpoint, which would destroy intact history if that checkpoint is an older one. So salvage keeps
its writes to history in memory.

## What the tests showed

- 150 seeds with only `bit_flips`: 9,586 flipped bits, 2,660 history repairs, 849 index rebuilds, 358 image rebuilds, 2,728 repairs of the
  write-ahead log, and no discarded disk. The state machine found the damage in the middle of an entry 144 times.
- A wrong guess: that only a started replica reads. Opening an index starts its merges, which hit the damage before the witnesses had answered.
- Another: that a shard would keep taking payments with one block damaged on all three replicas, since a suspended replica resumes after a
  wait. The summing of net changes read that block again each time. The shard then stays down, with an alarm and all its files.
- One seed of 150 with membership changes found an older fault: an I/O error while a new node formatted its log counted as corruption.

## Summary at b49466a

A **scrub** verifies every file in use, past the page cache: at most 256 KiB per 100 ms (226 GB a day), and one pass a minute.
Once a second it also checks that no file has been deleted, replaced or truncated. All damage is repaired alike:

| File | Repair |
| --- | --- |
| History log | The blocks are copied from another replica, which may be damaged elsewhere. A deleted or replaced log is copied from the file that the node still has open. |
| Image | A new one is written. A start without one replays the history. |
| Index run | The index is rebuilt from the history in the background. Meanwhile the replica votes, but cannot lead. |
| `wal.*` | A running node writes new checkpoints to another segment, and removes the damaged one. A starting one corrects one flipped bit per block. |

If a query or the state machine finds the damage first, that replica alone restarts from its checkpoint after the repair.
