# The record lacked the local outcome of a `two_regions` write

Covers `record-lacks-local-outcome-after-short-timeout` and `record-lacks-local-outcome-at-pending-limit`.

- **Found by** two models that did not write the code, testing the clients.
- **Symptom.** After a partition and the loss of the region, the replay left confirmed withdrawals `unfunded`, since the deposits that they had spent were `unanswered`.
- **Cause.** A client repeated such a write without its durability only on `not_replicated`. A call with a short deadline had ended before that result, since a batch has the timeout of its latest deadline. And the repeat went through the limit on
  pending calls, which the waiting writes had filled, and its failure was dropped. Java had both mistakes. TypeScript handled a late result, but not a lost one.
- **Fix.** All three also send the repeat when a timeout or a cancellation ends a recorded `two_regions` write that has had an attempt. The repeat has the client's default timeout, no limit rejects it, and after its failure the next `not_replicated` starts another.
  It still counts as pending, so the application is held back and the total stays bounded.
- **Tests.** `TestRecordGetsTheLocalOutcomeOfAnUnreplicatedWrite`, Java's `RecordTest`, `outcomes.test.ts`, and the conformance step "local outcome".
- **Cost.** One more request for each such write. It can execute a write whose own attempts did not, which its unknown outcome allows.
- **Limit.** A client that is closed sends no repeat.
