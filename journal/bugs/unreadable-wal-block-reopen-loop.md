# One unreadable block kept a node from ever starting

**Found by** a model that did not write the code, testing disks.

**Symptom.** With one bad sector in the unused part of a WAL segment, the node reopened its storage every second, without end.

**Cause.** Recovery read whole segments, and took EIO for a failure of the device. Nothing rewrote the block.

**Fix.** Recovery reads such a segment by blocks, and rewrites the unreadable ones with zeros. If it needs one, or the manifest is unreadable, the disk is quarantined.

Treating the block like a bad checksum, as was suggested, would drop an unreadable last frame as torn, although it may have been acknowledged. So a block at which the next frame could
be also counts as needed: the one after the last frame, and the first of each spare segment.

A device that fails for a moment must not cost an intact disk. So before a quarantine, the node writes a file and reads the blocks again.

**Test.** `TestWALRecoversAroundUnreadableBlock`.
The reproduction stops with a harness error, since it requires the unused block to be zero, and that now holds [filler](k16-damaged-last-frame.md). A copy that
also accepts the byte 0xF7 there passes, and shows the bug at `d572b19`.
