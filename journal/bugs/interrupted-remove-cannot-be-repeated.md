# An interrupted `cluster remove` or `replace` could not be repeated

**Found by** a model that did not write the code, in a randomized run with `--timeout`.

**Cause.** Once the removal was committed, the lookup of the name skipped the tombstone. The endpoints files kept the node, and its process was never told to exit.

**Fix.** Both commands find the tombstone, and repeat the steps after the commit.

**Tests.** `TestRemovalCanBeRepeated`, `TestRepeatedRemovalFindsTheTombstone`.
