# Open: a rolled-back, cut-off region spends its rights twice (K3)

**Found by** the developers, who documented it as an assumption. A model that did not write the code reproduced it.

**Symptom.** All disks of `us` return to copies from before a withdrawal of the whole balance, and no other region is in reach. `us` confirms a second one. After the heal:

- If another region had seen `us` after the copies, the nodes quarantine their disks and the region stops. What it confirmed since the rollback is only in the quarantine directories.
- If the copies were taken during the partition, nothing is detected, and the first withdrawal is gone.

**No fix is possible.** Let the region be cut off from time T on, and compare two histories:

1. It loses power at T, and restarts at T'.
2. Its disks are copied at T. It confirms a withdrawal, stops, and restarts on the copies at T'.

At T' the disks, clocks and incoming messages are equal, and a node's behavior depends on nothing else. In the first, the region has a majority and the rights, so the promises require it to
confirm deposits, and debits within its rights. So it confirms them in the second.

Rejecting only debits until another region answers would break that promise after every such power loss. It would still lose deposits, and would not help against copies taken during the partition,
which no witness can expose. Only state outside all of the region's disks, such as a hardware counter, could tell the histories apart. Two such states exist, and neither closes the gap:

| State | Why not |
| --- | --- |
| The archive's store | It would be one more witness. A region must restart while its store is down or absent, and the two histories are then equal again. |
| A client's consistency token | The second withdrawal can come from a client without one. |

**Test.** `TestRolledBackCutOffRegionDoesNotSpendTwice` is expected to fail, for both times of the copies.
