# A replay counts a lost write as `skipped` if it resends its batch

**Open.** `replay-counts-resent-write-as-skipped`. The ledger is right, and only the report's counts are wrong.

- **Found by** `TestReplayFundsADebitByALostForwardingTransfer` on an overloaded machine: it reported up to three of four lost writes as `skipped`. Reads before the replay showed that they were lost.
- **Cause.** The SDK resends a batch after a retryable error or a silent node. The writes that the first attempt has applied then look like survivors. The release has the same code.
  The resends in that test had [a cause of their own](sdk-replaces-channel-of-recovered-node.md), which is fixed.
- **Fix, not built.** The result could say that a replay has posted the write since the command's start. That changes the API.
- **Tests.** `TestReplayCountsNoLostWriteAsSkippedAfterAResend` is expected to fail.
