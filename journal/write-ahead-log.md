# Write-ahead log and history log

## Problem

A payment is confirmed after a sync on two replicas, and the sync is the largest fixed cost of a commit. The figures
taken before this work: 145 µs of CPU for a 4 KiB append and `fdatasync` on a growing file, 88 µs on a pre-written one,
no gain from `fallocate`, and a p99 of 10 to 113 ms with 45 files syncing at once. So a node has one log for all its
Raft groups, commits everything pending at once, and overwrites pre-written segments.

## Direct I/O or the page cache

`go test ./internal/storage -run - -bench WALCommit -benchtime 5000x`: 15 logs on one ext4 virtual disk, each committing
2,000-byte records in a closed loop, segment preparation included. The machine was a 32-core AMD EPYC under other load
(load average about 10). Three alternating runs:

| Commit | p50, µs | p99, µs | p99.9, µs | Process CPU per commit, µs |
| --- | --- | --- | --- | --- |
| One write with `O_DIRECT` and `O_DSYNC` | 778, 980, 711 | 2,748, 4,861, 3,299 | 4,371, 7,222, 6,770 | 163, 166, 149 |
| Write, then `fdatasync` | 799, 941, 805 | 3,704, 4,782, 2,692 | 16,027, 19,307, 11,995 | 187, 205, 206 |

p50 and p99 do not differ beyond the noise. Direct I/O takes 20% less CPU and has a 2.6 times lower p99.9, so Linux uses
it. The variants also differ in preparation, which the benchmark does not separate: direct I/O writes a new segment in
synchronous 256 KiB pieces, while the page cache flushes all 16 MiB at once. The buffered variant remains for macOS and
for file systems that reject `O_DIRECT`. The tests also pass on tmpfs; macOS was only compiled.

The segment size of 16 MiB was not tuned. The first segment has 1 MiB, so that formatting is fast.

## Format

These options were decided by reasoning, not measured.

| Option | Outcome |
| --- | --- |
| One header and checksum per frame | Rejected. After a bad frame, recovery must search for later frames to tell corruption from a torn write, and a record could contain something that parses as a frame. |
| A header and checksum in every 4 KiB block | Chosen. It costs 0.9% of the space and one copy off the event loop. Record bytes never start a block. |
| Rename a segment to recycle it | Rejected. It needs a directory sync, and a missing newest segment looks like a shorter log. |
| A manifest of segment files, with order taken from frame sequences | Chosen. Recycling changes no metadata, and a missing or truncated segment is detected. Recovery reads every segment. |

A dropped torn frame could resurface: if it lacked only its last sector, a later torn write can supply the same sector.
Recovery therefore erases every block that claims a sequence above the last complete frame.

If base records are larger than segments, rewriting one stale key would make the next one stale, forever. No key is
reported stale while base records are over half of the live bytes.

A damaged last frame is dropped like a torn one. The sequence then falls by one, which is what the witnesses check. Frames
overwrite filler, which [tells the two apart](bugs/k16-damaged-last-frame.md).

## History log

`Log` writes only full blocks and keeps the partial last block in the checkpoint, so it never overwrites durable data.
`-bench Log -benchtime 1x`, 10 million records of 50 bytes, file in the page cache, three runs at load average about 20:

| Operation | Time |
| --- | --- |
| `Append`, on the event loop | 29, 35, 35 ns |
| `Append`, process CPU with the writer and the garbage collector | 90, 105, 118 ns |
| Sequential `Read` | 43, 40, 43 ns |
| Random `Read` | 5.2, 4.6, 4.8 µs |

The target for `Append` was 10 ns. Buffers are never reused, because `Read` returns slices of them, so every append
writes to newly allocated memory. Raising `GOGC` to 3000 did not make it faster (40 against 37 ns, one run each).

## Tests

A simulated crash between two pieces of scheduled work never tears a frame, because a piece writes and syncs. So
`memfs.FailAfter` stops the disk inside a piece. Eight bugs were then injected, one at a time: six omitted syncs, no
zeroing, and recycling one frame early. The tests caught seven. The eighth, a missing directory sync in recovery, needs
a process crash during preparation followed by a power loss, and now has its own test.
