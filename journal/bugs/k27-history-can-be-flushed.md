# An admin could push entries out of the configuration history

- **Found by** reading the documents. Reproduced on real processes: one `cluster apply` that adds 1,001 tokens removes every earlier entry.
- **Cause.** The history is a part of `cluster.json`, which nodes exchange whole, so it keeps 1,000 entries. No other record named a change or its author.
- **First fix.** A node that accepts a change through the API now logs each changed setting with the token's name, without a limit and at every cluster version. No token can alter a log.
- **Failed attempt.** A build without the limit, on real processes: the 20th `cluster apply`, each of which created or renamed 1,000 tokens, failed, since 19,000 records had brought the file over the 4 MiB of a message.
  `token revoke` then failed for the same reason, so the stolen token could never be revoked.
- **No bound works.** An admin can make any number of changes, so a history of any bounded size must at some point drop a record or refuse a change. If it refuses revocations, the
  thief stays. If it exempts them, the thief can still block the creation of the tokens that replace the stolen ones. A quota per token fails, since an admin creates tokens. So the complete record must be outside the configuration, as the logs are.
- **Fix.** Each node appends the records that leave its configuration to a file beside it, and so does the node that accepts a change too large for the history. The API pages through that file, and `cluster history`
  merges the files of all nodes once the configuration's list is full. So every node keeps what it has seen, and the accepting node keeps what it has accepted. The wire between nodes does not change.
- **Cost.** About 150 bytes of disk per change beyond the newest 1,000. A record that a flood pushes out before it spreads is lost with the accepting node's disk.
- **Tests.** `TestLaterChangesRemoveNoRecord`, `TestHistoryListsEveryChangeAfterAFlood`, `TestLogHasTheChangesThatExceedTheHistory`.
