# A covered transaction got `insufficient_funds` at a heal

**Found by** the [independent check](../independent-check.md), whose model predicts each outcome. The balances of 863 and 631 covered a leg of up to 1,466 and its remainder.

**Cause.** The first payer was reserved during a partition, so it moved only its reachable rights. That raised the remainder. The second payer was checked after the heal, and its shard had proof that
it lacked the raised amount. The transaction was refused with that shard's reason, which says that the money does not exist.

**Fix.** If the refused payer's amount depends on a payer with unreachable rights, `insufficient_funds` becomes `rights_unavailable`, as it would have been during the partition.
The first fix did that for every payer of the attempt, so an independent leg that no balance covered was reported as a matter of rights. A review found that.
Reserving the first payer again could confirm the transaction instead. That was not built: it adds a restart to the protocol for a window of about a second per heal.

**Tests.** `TestDeciderRefusesTheRemainderOfUnreachableRightsAsUnavailable` fails without the fix, and `TestUnreachableRightsChangeOnlyTheRefusalsOfDependentPayers` with the first one.
