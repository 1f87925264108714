# A bulk of freezes timed out with a distant region

**Found by** a model that did not write the code, testing [the limit on freezes](bulk-freezes-bypass-admission.md), of which it is a regression. At 250 ms, about 70,000 of 300,000 freezes had no confirmation
after 10 s, and another client's single freeze took up to 3.7 s.

**Cause.** A freeze counted toward the limit of 4,096 during its wait for the other regions, in which it takes no capacity.

**Fix.** From cluster version 5, the leader sends a reply without a response when it has committed a freeze, and the router then counts the call as blocked. Like reads, a bulk leaves a quarter of the call slots to other writes.
On three shared cores, the bulk takes about 6 s, and the single freeze took 0.5 s.

**Cost.** One more reply per freeze. In two runs each, the longest deposit took 0.10 and 0.17 s, against 0.07 and 0.10 s. Until `cluster upgrade`, the limit still includes the wait.

**Tests.** `TestFreezesThatWaitForAnotherRegionRejectNoOthers` and `TestCommittedFreezesLeaveMemoryForDeposits`.
