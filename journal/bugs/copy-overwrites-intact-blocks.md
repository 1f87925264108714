# The copy of a replaced log overwrote intact blocks with damaged ones

**Found by** a model that did not write the code, by reading, and reproduced in a unit test.

**Symptom.** An operator replaces a damaged history log of a running node with an intact copy. The node writes its open file over that copy, with zeros for each unreadable block. If the peers lack the block too, its last copy is gone.

**Cause.** The copy never read its target.

**Fix.** It keeps the target's intact block wherever its own is damaged, unless another block in the same MiB shows that the target is a different log.

**Test.** `TestRestoreKeepsIntactBlocksOfReplacement`.
