# A session read lacks a confirmed debit while the decider's shard is down

- **Found by** a model that did not write the code, on real processes. The second payer of a transaction showed its old balance for the whole outage of the first payer's shard.
- **Cause.** A session read checked only the freshness of its own Raft group, but a later payer's part arrives from another shard.
- **Fix.** If the account has a reservation that may be 1 s old, a follower declines, and the leader first [asks its decider](abandoned-reservation-needs-all-shards.md). The age comes from samples of the
  shard's clock at which the replica was fresh, so it needs no wall clock.
- **Cost.** While a reservation is older than about 0.5 s, each session read of its account costs a call to the decider's shard, and fails if that is down. No answer can be right then.
- **Tests.** `TestSessionReadHasEveryOldPartOrFails`, with the planted bug `session_read_ignores_reservation`.
