# An admin can push entries out of the configuration history (partly open)

- **Found by** reading the documents. Reproduced on real processes: one `cluster apply` that adds 1,001 tokens removes every earlier entry.
- **Cause.** The history is a part of `cluster.json`, which nodes exchange whole, so it keeps 1,000 entries. No other record named a change or its author.
- **Fix.** A node that accepts a change through the API now logs each changed setting with the token's name, without a limit and at every cluster version. No token can alter a log.
- **Failed attempt.** A build without the limit, on real processes: the 20th `cluster apply`, each of which created or renamed 1,000 tokens, failed, since 19,000 records had brought the file over the 4 MiB of a message.
  `token revoke` then failed for the same reason, so the stolen token could never be revoked.
- **Still open.** `cluster history` lists the last 1,000 changes, as documented. An admin can make any number of changes, so a history of any bounded size must at some point drop a record or refuse a change. If it refuses revocations, the
  thief stays. If it exempts them, the thief can still block the creation of the tokens that replace the stolen ones. A quota per token fails, since an admin creates tokens. So the complete record must be outside the configuration, as the logs are.
- **Tests.** `TestLogHasTheChangesThatExceedTheHistory`. `TestLaterChangesRemoveNoRecord` is expected to fail.
