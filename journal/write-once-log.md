# Writing each byte of the write-ahead log once

## Problem

`bulk` on one machine is [limited by its disk](single-machine-performance.md#what-limits-bulk), and the write-ahead log wrote a byte up to three times:

1. **Filler.** A recycled segment was overwritten first, so that an unwritten sector [proves a torn write](bugs/k16-damaged-last-frame.md).
2. **Checkpoints.** A base record supersedes all earlier records of its group, so it repeated every entry that had arrived while the history was synced. That sync is paced, and those records had megabytes.
   This showed only in a profile, as 2% of a leader in copies and page faults below `storeCheckpoint`. The commit of such a record also delays the payments behind it.

## Design

Both changes start at cluster version 6.

**Tagged sectors.** Each 512-byte sector ends in the low half of its frame's sequence, and a checksum that depends on its position. An intact sector of an older frame proves what filler proves, so only new segments, and once those
with untagged frames, get filler. It costs 1.6% of the space. Such a block has format version 2, so an earlier release refuses the disk instead of discarding it as damaged. Recovery now also looks for a damaged last frame at the
start of a recycled segment. [The other designs](cost-per-payment.md#the-write-ahead-logs-second-write-the-designs) were weaker, or kept the bytes.

**Deferred base records.** A checkpoint notes the log's position when it begins, and its record names that position. Recovery and salvage read the record as if it stood there, which is the log that an instant checkpoint would have written.
After the install of a snapshot, or below version 6, the record has all entries as before. The planted bug `checkpoint_supersedes_later_entries` covers it.

| Rejected | Why |
| --- | --- |
| Sync the history twice, and take the snapshot before the second, short sync | It only shortens the repeated part, and doubles the syncs |
| Sync without pacing | The pacing keeps a one-core machine on time |

## What failed

**The sector's checksum was at first a CRC32C, like the block's.** A sector that ends in its own CRC has the same effect on the enclosing CRC whatever its content. So a block with some old and some new sectors
passed as valid, and recovery returned a record with bytes of an older frame. A new crash test found that. The tag is now an xxHash, and `TestSectorOfOlderFrameProvesTornWrite` tries every subset of a block's sectors.

## Result

Three replicas with three shards in `bulk` for 20 s, in two pairs of simultaneous clusters on a loaded machine. The two changes were not measured separately.

| | Before | After |
| --- | --- | --- |
| Disk bytes per payment | 947, 974 | 662, 671 |
| CPU time per payment, µs | 8.7, 9.3 | 8.6, 9.2 |

The rate of five regions on one disk, which this should raise, was not measured.

## A damaged last frame

A frame of the write-ahead log overwrites only **filler**, or older frames whose sectors each have their own checksum. So a torn write, which leaves such a sector intact, differs from a damaged last frame, which may have been acknowledged. After the latter, each replica stays out of Raft until
all other members have reported their terms and last entries. It then supports only a candidate with at least those entries, until it has them itself.
