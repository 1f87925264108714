# K16: damage that the repair does not cover

This covers two flipped bits in the write-ahead log, `k16-damaged-last-frame` and `k16-block-damaged-on-all-replicas`.

**Found by** a model that did not write the code, by reading. Tests reproduce all three.

**Fixed: two flipped bits in a block lost the disk,** or its last frame. Recovery now tries every pair that matches the checksum, and the frame's hash confirms one. The first attempt accepted false pairs in the
padding, which the hash omits, and in the format version. Two such blocks in one frame can still fail. `TestOpenWALCorrectsTwoBitsInABlock` shows it.

**Open: worse damage to the last frame looks like a torn write.** The witnesses expose that like a rollback. But if the leader is down too, and no reachable witness has heard of that frame, the node and a lagging
replica elect a leader without a confirmed write. A torn sector has whatever the recycled segment held before, so the block cannot show which happened.

| Option | Why not |
| --- | --- |
| After dropping a frame, wait for both peers | A power loss that tears a write and costs one other node would stop the shard. |
| Acknowledge only after a second write | It doubles the time of every commit. |

`TestDamagedLastFrameLosesNoPayment` is expected to fail.

**Open: a block of history that is damaged on all three replicas stops the shard,** until a restore. Correcting it from its checksum alone would accept one wrong block in 131,072. A repair from another region would cover
only the streams, and was not attempted. `TestBlockDamagedOnAllReplicasDiscardsNothing` has the expected failure.
