# Reads of local history block the event loop (open)

**Found** by reading the code. A page of entries, a lookup of an old ID and the first read of a freeze of the first release read files in the event loop. While the disk stalls on such a read, all
groups of the node wait, and it may lose its leaderships. No answer is wrong.

**Cause.** `storage.Log.Read` and the index's memory mappings are synchronous.

**Not fixed.** Paced reads could wait for a file as they do for the archive, but the state machine's lookups cannot wait at all.

**Test.** `TestHistoryReadDoesNotReadFilesInTheEventLoop` is expected to fail.
