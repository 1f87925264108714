# In a partition, the overdraft recipe lends to a customer who has the money, and the daily reset returns only a part

- **Found by** a model that did not write the code, on real processes. A customer with 110,000 got a debt of 10,000, and a reset consumed its dated ID with 20,000 of 25,000.
- **Cause.** A leg with `up_to` moved what the reachable regions had, even if the shard knew of a share in an unreachable one.
- **Fix.** From version 7, the borrower does not lower such a reservation, so it is refused with `rights_unavailable`. The decider records that if the payer has a remainder, or if the local share lacks its other legs.
  Otherwise it answers with a retryable error. The reset recipe takes its amount from the final balance at midnight, since a region cannot know of card payments on the other side of a partition.
- **Rejected.** Failing whenever a region is unreachable would stop every overdraft in a partition.
- **Cost.** In a partition, a payer with any rights on the other side can neither draw on its credit nor be swept, unless the transaction is `local_only`.
- **Checks changed.** The checker counts legs with `up_to` in a refusal for unreachable rights. At first it always did, which accepted a refused sweep, and such refusals on healthy links.
  Now it does so only with a remainder and unhealthy links, and rejects a refused sweep (`TestCheckUnreachableRightsOfALegWithUpTo`). The simulator's restore workload needs an outcome while its region is cut off, so it repeats such a sweep with `local_only`.
- **Tests.** `TestShortfallInAPartitionLeavesNoKnownMoney`, with the planted bug `shortfall_ignores_unreachable_share`.
