# A peer whose disks did not open counted as a partition

**Found by** a model that did not write the code, by reading the fix of [K2](k02-refusal-without-partition.md). Separate processes reproduced it.

**Symptom.** The data directories of all three nodes of `eu` failed and could not be opened again, while their processes and links were up. Four of four covered debits in `us` got a final `rights_unavailable`. With one disk intact,
they got a retryable error.

**Cause.** Only the event loop acknowledged the statuses of other regions, and it has no host between two attempts to open the disk. A disk that opens and then fails its writes did not show that, since each attempt answers for a moment.

**Fix.** Once the event loop has had no turn for 500 ms, the transport's goroutines acknowledge statuses. That also covers a slow start and a blocked read.

**Cost.** One reading of the clock per turn and per message from another region. While such a region's processes run, debits that need its rights get retryable errors instead of refusals.

**Limit.** Such a node neither relays nor answers through a relay. If its direct links have failed too, it counts as cut off.

**Test.** `TestPeerWhoseDisksDoNotOpenCausesNoRefusal`.
