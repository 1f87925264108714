# A sweep with `local_only` left money and did not say so

**Found by** the [independent check](../independent-check.md), whose model predicts each leg's amount. A deposit was confirmed in one region. A transaction with `local_only` and `up_to`
in another then moved 0 from that account, and had `rights_unreachable` false, which says that the payer has no more. In a partition, the deposit can be minutes old.

**Cause.** With `local_only`, the flag was set only if the deciding region knew of another region's share. It cannot know of a deposit that it has not applied.

**Fix.** Every shortfall with `local_only` has the flag, since no other region was asked. The amounts were right.

**Tests.** `TestIsolatedRegionConfirmsTransactionsWithinItsShares` fails without the fix. The checker's rule `transaction` requires the flag, and catches the planted bug `local_shortfall_is_unmarked`.
`TestReplayOfTransactionsKeepsTheirAmounts` expected the flag to be false after such a shortfall, and now expects true.
