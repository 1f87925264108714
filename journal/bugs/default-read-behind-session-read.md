# A default read can be behind the session read whose token it has

- **Found by** a model that did not write the code, by reading. It has been shown in a scenario file only.
- **Cause.** The leader copies an account when the read arrives, and answers with that copy unless a credit follows. A follower can have applied a write before the leader, and shown it to a session read.
- **Fix.** If the token is beyond the shard's clock, the read takes the account after its quorum round.
- **Cost.** Such a read watches an account that changes during its round.
- **Tests.** `testdata/token_ahead_of_leader` of the package `shard`, with the planted bug `copy_precedes_session_token`.
