# A fenced disk is accepted once it lacks its write-ahead log

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** The disk of a `--fence` region was salvaged, and the restore then failed with a broken invariant.
- **Cause.** Only the node record was compared with the fence. Without one, the salvage also assumed the first region, and so read the wrong object store.
- **Fix.** The salvage takes the node's name, and refuses a disk without a record while its region is fenced. `salvage` asks for `--name` where the region matters.
- **Test.** `TestFencedDiskWithoutAWriteAheadLogIsRefused`.
