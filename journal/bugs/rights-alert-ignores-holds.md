# The alerts omitted card payments, and counted waits that no operator can avoid

**Found by** a model that did not write the code, on real processes.

**Cause.** `EscrowDBRightsMisplaced` and `EscrowDBSlowPayments` selected only the first kinds of payment, and `cross_region` is also true for the wait of `two_regions` or of a sweep.

**Fix.** Both select every kind. The new label `always_cross_region` marks those two waits, and the first rule omits it.

**Tests.** The second case in `deploy/alerts_test.yml`, and `TestWaitThatNoPlacementAvoidsHasItsOwnLabel`. **Cost.** A query that names all labels of the histogram needs the new one.
