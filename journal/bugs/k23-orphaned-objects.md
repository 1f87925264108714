# An uploader that crashes leaves objects in the store (open)

**Found** by reading the journal, and reproduced in the simulator. Each crash during an upload leaves up to one segment, which nothing reads or deletes.

**Cause.** Only the uploader's memory has the random upload ID.

**Not fixed.** The objects only take space, and every remedy deletes objects on evidence that a second fault can falsify. These were examined by reading, and not built:

| Attempt | Obstacle |
| --- | --- |
| List the store, and delete what the catalog lacks | A backup or a restore point of a discarded history may refer to those objects. Listing is also an optional permission. |
| Derive the ID from the node and the segment | A restored region would overwrite such objects. |
| Store the ID in a checkpoint first | It takes a synced checkpoint per segment and a new stored field, and still misses a lost disk. |
| Store the ID in the store first | The record survives a restore, whose catalog then lacks an upload that the discarded history had committed. A region that is started on rolled-back disks gives no sign of that. |

**Test.** `TestCrashedUploaderLeavesNoObjects` is expected to fail.
