# An uploader that crashes leaves objects in the store (open)

**Found** by reading the journal, and reproduced in the simulator. Each crash during an upload leaves up to one segment, which nothing reads or deletes.

**Cause.** Only the uploader's memory has the random upload ID.

**Not fixed.** Listing the store would delete objects that a backup or a restored region needs. An ID that is derived from the node and the segment would let a restored region
overwrite those. The fix is to store the ID in a checkpoint before the first upload, which was not built.

**Test.** `TestCrashedUploaderLeavesNoObjects` is expected to fail.
