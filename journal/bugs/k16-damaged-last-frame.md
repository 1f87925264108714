# K16: damage that the repair does not cover

This covers two flipped bits in the write-ahead log, `k16-damaged-last-frame` and `k16-block-damaged-on-all-replicas`.

**Found by** a model that did not write the code, by reading. Tests reproduce all three.

**Fixed: two flipped bits in a block lost the disk,** or its last frame. Recovery now tries every pair that matches the checksum, and the frame's hash confirms one. The first attempt accepted false pairs in the
padding, which the hash omits, and in the format version. Two such blocks in one frame can still fail. `TestOpenWALCorrectsTwoBitsInABlock` shows it.

**Fixed: worse damage to the last frame looked like a torn write.** The witnesses exposed that like a rollback. But if the leader was down too, and no reachable witness had heard of that frame, the node and a lagging
replica elected a leader without a confirmed write. A torn sector had whatever the recycled segment held before, so the block could not show which had happened. The fix has two parts:

1. A frame overwrites only filler, a fixed pattern in every sector. A new segment is written with it, a recycled one is overwritten in the background, and a growing one is extended first. A power loss leaves each sector old
   or new, so filler in the first incomplete block proves that the frame was never durable. Such a node starts as before. Any other block, zeros included, makes the tail uncertain, and the file `wal.uncertain-tail` records that.
2. From cluster version 5, each replica on such a disk stays out of Raft until every other member has reported its term and last entry. It gives up its vote in the highest term, and supports no candidate, itself included,
   whose log is behind any of theirs. That ends once its own log has caught up. This follows the idea of protocol-aware recovery.

The report of a member that is uncertain too, or has lost its disk, does not count, since both copies of a write may then be gone. The shard stops, as after any two disk faults, until the operator restores the region or passes
`--skip-witness-check`.

| Rejected | Why |
| --- | --- |
| Part 2 alone | A power loss that tears a write and costs one other node would stop the shard. |
| Part 1 alone, and a quarantine | A device that leaves garbage in a power loss would cost an intact disk, or several at once. |
| Acknowledge only after a second write | It doubles the time of every commit. |

**Cost.** [Until cluster version 6](../write-once-log.md), every byte of the log is written twice, the first time in the background. A segment that grows needs one more sync per 256 KiB. Together with the other fixes, `bulk` [lost 12%](../cost-of-the-fixes.md). Earlier releases read filler as unwritten blocks.
A write that the device loses whole leaves filler. That is a rollback, which only a witness exposes.

`salvage` reports such a frame too. At first it also did so for the zeros that a return to `d572b19` leaves (`salvage-reports-false-loss-after-downgrade`, found by a model that did not write the code), so that needs version 5 too.
Such a disk still counts as a whole Raft log in a restore, which ranks logs by the last entry that they have.

At first, a log without any filler was taken for that of an earlier release, so damage that removed all filler went unnoticed. The same model found that by reading. The node record now says that filler is expected
(`TestDamageThatRemovesAllFillerLosesNoPayment`).

`TestSalvageIgnoresZerosBelowClusterVersion5`, `TestDamagedLastFrameLosesNoPayment`, `TestDamagedLastFrameAndEmptyDiskStopShard`, `TestPowerLossNeverMakesTailUncertain`, `TestDamagedLastFrameMakesTailUncertain` and `TestUncertainReplica*` show it.

**Open: a block of history that is damaged on all three replicas stops the shard,** until a restore. Correcting it from its checksum alone would accept one wrong block in 131,072. A repair from another region would cover
only the streams, and a vote among the three damaged copies needs an exchange of unverified blocks. Neither was built, since no wrong answer follows. `TestBlockDamagedOnAllReplicasDiscardsNothing` has the expected failure.
