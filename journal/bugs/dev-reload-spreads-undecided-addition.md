# A dev cluster could spread an addition that had lost its decision

**Found by** a model that did not write the code, by reading. A test of the dev cluster reproduces it.

**Cause.** The dev process writes the new nodes' files before the command's decision, and a reload or a restart merged all files. That started the region, also beside the retirement or split that had won.

**Fix.** `LoadConfiguration` omits an addition that only the added region's files have. The dev process reuses a preparation while its decision can still be committed, and otherwise prepares the region again.

**Cost.** Each lost addition uses ports until the next restart, and leaves its formatted directories.

**Test.** `TestReloadOmitsAnAdditionThatHasLostItsDecision`.
