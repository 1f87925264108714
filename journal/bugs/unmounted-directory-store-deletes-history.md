# All replicas deleted history that the store never received

**Found** by a model that did not write the code, testing the archive. With a directory store unmounted on one follower for seconds, that node uploaded to its own disk, and read
the objects back from there. Of 300 retries of those payments, 248 then failed for good. With filter keys in such a segment, no replica ever deleted again.

**Cause.** Only the uploader read a segment, and a replica deleted its copy on the catalog's word. A repair never used the local logs.

**Fix.** Three parts:

- An upload enters the catalog only once another node has read the last page of each object. The leader does, and from cluster version 5 the other followers too, so that a leader
  without the store stops nothing. After a miss the leader asks the next follower. An uploader whose own store has lost the objects uploads again.
- Each replica makes the same check right before it deletes its copy. That covers a store that loses its last writes, and segments that an earlier release has committed.
- What parity cannot repair is rebuilt from the local logs, under the committed upload ID. A first pass writes nothing, and confirms the counts in the catalog and the bytes of
  every intact object. For that, the anchors of the first segment are now sorted, so all replicas build the same bytes.

A marker object was rejected: existing archives have none, and an unmounted node could create one. The check before deletion alone fails if all three nodes are unmounted.

**Cost.** Five more reads of at most 16 KiB per object of 1 MiB, and one more round trip to the store per segment. A replica that cannot reach the store deletes nothing. A node with a
private directory fills that with copies of the segments. Payments do not wait for any of it.

**Tests.** `TestOneNodeWithoutTheStoreNeitherLosesHistoryNorStopsArchiving`, `TestUploadsToPrivateStoresAreRepeated`, `TestLostSegmentsAreRebuiltFromTheLocalHistory`.

The planted bug `delete_before_verification` now also disables these checks. With only the uploader's own check removed, 30 seeds lost nothing, so the simulator had nothing to catch.
