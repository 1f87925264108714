# `batchGet` mixed live freezes with the balances of a cut

**Found by** a model that did not write the code, reading it. In the simulator, a snapshot then showed a freeze without the deposit before it.

**Cause.** A shard undoes the amounts of the postings after the cut, but listed the current freezes, rights regions and hints.

**Fix.** A shard that finds such a change after the cut gives a retryable error, and the gateway starts over with a newer cut, up to four times. Undoing the
changes was not built: two regions may lift one freeze, and a hint forgets the one that it replaced.

**Cost.** A second walk over each account's postings after the cut. A read of accounts whose freezes change during five attempts in a row gets `UNAVAILABLE`.

**Test.** `TestSnapshotHasTheFreezesOfItsCut`.
