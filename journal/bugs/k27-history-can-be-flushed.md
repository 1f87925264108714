# An admin can push entries out of the configuration history (partly open)

- **Found by** reading the documents. Reproduced on real processes: one `cluster apply` that adds 1,001 tokens removes every earlier entry.
- **Cause.** The history is a part of `cluster.json`, which nodes exchange whole, so it keeps 1,000 entries. No other record named a change or its author.
- **Fix.** A node that accepts a change through the API now logs each changed setting with the token's name, without a limit and at every cluster version. No token can alter a log.
- **Still open.** `cluster history` loses the entries. Any bounded history must either drop entries or refuse changes, and a refusal would let a stolen admin token block its own revocation. A quota per token fails, since an admin creates tokens.
- **Tests.** `TestLogHasTheChangesThatExceedTheHistory`. `TestLaterChangesRemoveNoRecord` is expected to fail.
