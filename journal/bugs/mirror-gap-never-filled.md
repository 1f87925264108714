# An unmounted node left a permanent gap in the mirror

**Found** by a model that did not write the code, testing this release's fixes. A node of the next region confirmed parts that it had written to its own disk. Segments of that
period that were lost later were never repaired.

**Cause.** Only the writer of a part read it back, and nothing read the middle of the mirror again.

**Fix.** A part counts once another replica has found it. After a miss, both roles move on by one replica. The search for the mirror's end takes a segment for missing only if two replicas lack it. A leader
with nothing to send scrubs the mirror, and sends what that has lost.

**Cost.** One more read of the next region's store per part, and about one per second and shard for the scrub.

**Tests.** `TestMirrorIsCompleteDespiteOneNodeWithoutTheStore`, `TestScrubFillsAGapInTheMirror`.
