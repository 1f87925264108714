# `cluster upgrade` listed the running nodes of a joining region as unreachable

**Found by** a model that did not write the code, on real processes.

**Cause.** The command asked only the member regions for their versions, but required those of every region that runs nodes.

**Fix.** It asks the same regions that it checks. **Test.** `TestClusterVersionCountsTheNodesOfAJoiningRegion`. **Cost.** None.
