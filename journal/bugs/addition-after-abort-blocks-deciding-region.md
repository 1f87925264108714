# An addition after an abort blocked the deciding region

**Found by** a model that did not write the code, in [the ordering of decisions](aborted-retirement-commits.md). After `add-region me --abort`, `add-region ap` on a dev cluster hung, and so did every later change of the deciding region.

**Cause.** The decision replaces the aborted region, but carries no addresses, so the other regions' nodes still had `peer_address_from.me`. Each node found the committed membership invalid, and never adopted it.

**Fix.** An unknown region in `peer_address_from` is an error only in the change that edits that node, like a duplicate address. `AppendRegion` removes those entries, so a deployed cluster no longer has to.
A node also rejects a decision that it could not adopt, before it proposes it.

**Rejected.** Removing the entries in `IncludeDecision` and `Merge`. That stamps the nodes with the command's own version, so a digest would decide whether its new addresses survive.

**Cost.** One more validation per decision. A command that is killed after its decision can leave an unused entry.

**Tests.** `TestAdditionReplacesAnAbortedRegionThatHasPeerAddresses` and `TestNodeProposesNoDecisionThatItCouldNotAdopt`.
