# Open: a restore fails on a lost segment whose records another region has

**Found by** a model that did not write the code, testing restores.

**Symptom.** The store of `us` lacks all objects of one segment, and `us` is lost during a backfill. `restore us` stops with `file does not exist`, before it changes anything. `--full-history` works, but
uses no restore point: the summarized period grew from 4.4 s to 7.6 s, and writes that only a restore point has would be lost.

**Cause.** A restore reads archived history only from the region's own store, and repairs it only from parity. A summary needs the openings of the whole history, so it reads every segment.

**Failed fix.** The summary took the missing range from a peer, verified by the stream's running hash. That step passed, and the rebuild then failed on the same segment, when it copied the restore point's logs. In the
reproduction it needed the order of arrival, which no peer's stream has. In the simulator it failed for each of eight segments that were tried. The change was dropped, since it completed no restore.

A fix must rebuild the lost objects themselves, from a peer's streams and from the mirror in another region's store, as a running replica does. That was not built.

**Now.** The error names `--full-history` and its cost.

**Test.** `TestRestoreDoesWithoutALostSegmentThatAPeerHas` is expected to fail.
