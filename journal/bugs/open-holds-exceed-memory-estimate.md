# With an archive, an open hold takes 2 to 10 times the memory that was documented

**Open** for the reference and metadata.

- **Found by** a model that did not write the code, which measured 345 bytes of heap per hold without metadata, and 1,570 with 1,000 bytes of it, against a documented 160.
- **Cause.** `RetainedHolds` keeps the whole postings of each open hold, so that settling it needs no store. No estimate counted them.
- **Fixed.** The payee table's limit, the node's report for the re-creation of replicas, and the estimate of an image's size count them, and the sizing rule names them. `TestMemoryEstimateCountsTheRetainedHoldsWhileTheyAreOpen` checks the estimate.
  A shard with many open holds now keeps more history between two images.
- **Left.** Retaining a hold without its annotation was not built. `GetHold` and `ListHolds` of an archived open hold would then need the store, and every use of a hold in a restore would have to load the annotation first.
- **Test.** `TestMemoryOfAnOpenHoldDoesNotGrowWithItsMetadata` is expected to fail.
