# During one shard's outage, reservations on other shards block payments and reads

Also pending-credits-read-needs-all-shards.

- **Found by** a model that did not write the code, on real processes. After a change of leader, money stayed reserved until an unrelated shard returned. Reads with `allow_pending_credits` of a payer timed out.
- **Cause.** Both waited for a round of the credit barrier, which needs every shard. Only the decider's shard can issue a part.
- **Fix.** From version 7, the answer to `CHECK_RESERVATION` has the committed end of the decider's credit stream, and the shard waits for that offset. A read asks each shard that decides one of its account's reservations.
- **Cost.** Such a read sends one call to each of those shards, and no longer shares a round with other reads.
- **Tests.** `TestAbandonedReservationIsReleasedDuringAnotherShardsOutage` and `TestPendingCreditsReadOfAReservedAccountNeedsNoOtherShard`, with the planted bug `release_needs_every_shard`.
