# A node that restarted while another zone was down never rejoined

**Found by** a model that did not write the code, on nine processes that were listed zone by zone. With zone b down, the last node of zone a restarted, and half of the deposits timed out until b returned.

**Cause.** A node's witnesses outside its groups were the next three nodes of the list, whatever their zones. They were all down, and so was one of its two peers.
The simulator shows the same in a cut-off region, and after a power loss from which two zones return.

**Fix.** From version 7 on, a node also has the next node of its own zone and two of the next zone as witnesses. Of two nodes of a zone, one is outside any group. Zones of one node add their node, up to three other zones.
No witness is dropped, since its record is the evidence of a rollback. A choice by placement would have saved one witness, but every move could then drop one and later take it back with an outdated record.

**Tests.** `TestNodesRestartWhileAZoneIsDown` has the three cases. `TestGroupHasAnOutsideWitnessWhileAnyZoneIsDown` draws orders and sizes of zones, up to 200 nodes. The simulator's fault `zone` draws the restart.

**Cost.** With three zones, a node has up to three more witnesses, each of which gets four envelopes a second and a connection. A region of three or four nodes has none more.

**Cost in safety** (`own-zone-witness-vouches-for-rolled-back-disk`, found by a model that did not write the code). A rolled-back disk votes if every reachable witness has an outdated record, and a node now starts with fewer zones reachable.
On nine processes, zone c and one node of zone a were down while a disk of zone a was copied and withdrawals were confirmed. Zone b then failed, and the others started, with the copy.
6 of 10 balances were withdrawn twice, in 3 of 3 runs, against none in the release, which waited. With copies of all disks of zone a, it was 12 of 12, against 2.
These disks look like a power loss from which two zones return, which the region must survive, so it is the case of [k03](k03-rolled-back-region-spends-twice.md), and outside the assumption in docs/guarantees.md.
Not tried: every node of the own zone as a witness. It would have exposed the single disk, since a third node of zone a ran throughout.
