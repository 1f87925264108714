# A change of home during a partition never moved the rights

**Found by** a model that did not write the code, testing placement. 91 s after the heal, all rights were still at the old home.

**Cause.** The change causes one review. That does nothing while the new home is unreachable, and is lost in a net change or an election.

**Fix.** After each of those events, the leader scans once for the accounts whose rights regions were changed and whose home has less than this region, and
reviews them. A new leader first waits until it knows which peers are reachable. The continuous scan was not extended, since it would take back the rights
that have followed a traveller.

**Cost.** One pass over the accounts per event, at 256 per tick, if any account's rights regions were ever changed. On 10 million accounts that takes over three minutes.

**Test.** `TestHomeChangeInAPartitionMovesTheRightsAfterTheHeal`.
