# Snapshots and session reads counted an overdue hold during a mass expiry

- **Found by** a model that did not write the code, with a million holds that were due together.
- **Symptom.** `batchGet` and session reads showed another account's hold as held for up to 63 s after its `expire_time`.
- **Cause.** Only default reads expired their account's overdue holds ahead of the paced queue.
- **Fix.** A snapshot's first round does so for its accounts, so its cut covers the expiries. A leader does so for a session read, and a follower declines that read if the account has an overdue hold.
- **Cost.** One commit for such a read, with at most 64 expiries per account. Other session reads check one deadline more.
- **Left.** Pages of all accounts and the feed still follow the paced queue.
- **Test.** `TestSnapshotsAndSessionReadsCountNoOverdueHoldInAMassExpiry`.
