# While a region is fenced, a replay gives a payer's money to a later debit

Found by a model that did not write the code, on real processes. It is a gap in [an earlier fix](fenced-replay-forwards-money-of-debit.md).

**Symptom.** An account got 100 by forwarding, transferred 60 to another, which withdrew 50, and was closed into that one. After a restore with `--fence`, the transfer stayed `unfunded` in every run.
A hold whose released remainder had funded the successor's debit stayed `unfunded` too, in the simulator.

**Cause.** `forwardShares` covers all unfunded debits at once, without the credits that they bring. So it seems to need 110, and the withdrawal can take the money of the transfer.

**Fix.** Cover the debits one at a time, in timestamp order.

**Test.** `TestReplayFundsAChainOfDebitsWhileARegionIsFenced`, which failed before the fix.

**Cost.** No further request. The finder proposed the fix, and no other tester has seen it.
