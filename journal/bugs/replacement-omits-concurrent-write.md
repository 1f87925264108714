# With over 14 regions, the replacement of a lost token did not cover a concurrent write

- **Found by** a model that did not write the code, reading the fix of [write-hides-lost-token](write-hides-lost-token.md), which caused it. Tests with a mock node that uses the real token
  functions show it. It was not run on real nodes: a dev cluster of 15 regions did not start on three cores.
- **Symptom.** A client with a lost token sends a write and a read at once. The write is confirmed, and the read gets `ErrRestored`. The client's token is then valid, but does not cover the write,
  so a read in another region may lack it. `MergeConsistencyToken` did the same to the token of such a write.
- **Cause.** The write returns a marked component, which is below every valid one. The read's replacement is that of the lost component, so the maximum drops the write's timestamp.
- **Fix.** From cluster version 5, the error of a lost token in such a cluster has the end of each region's gap. With it the SDK decodes a marked component that a valid one outranks, in either
  order of arrival (`client/marked_token.go`). The decoded value is the replacement that a node would give. The SDK uses it only where the maximum is already above the gap, so it hides no report.
- **A gap** (merge-omits-write-after-full-restore, found on real nodes by a model that tested the fix). A merge across a restore of all regions reported the loss without a node, so no gap ends arrived, and a write in
  flight stayed uncovered. That merge now also reads with the discarded components, and so can block like the others (`TestMergeDuringAMarkedWriteKeepsItCovered`).
- **Rejected.** Dropping the replacement if the client's token has changed: under steady writes it always has, so every read would fail. Repeating the write: that misses a write that ends before the read does.
- **Cost.** The message is up to 200 bytes longer, and each merged component costs the SDK one more comparison. If no node answers the check of a merge, which then returns `ErrRestored`, the marked write stays uncovered
  until a node next reports a loss to that client.
- **Open, with no fix.** The released SDKs take the maximum. The replacement must outrank the marked component of every write in flight, or their reads would never recover, and a node cannot know
  the timestamps of those writes when it answers the read. A valid component in place of the marked one would hide the loss again.
- **Tests.** `TestReplacementCoversAWriteThatEndsDuringTheRead`, `TestReplacementCoversAWriteThatEndsAfterTheRead`, `TestMergeCoversTheWriteOfAMarkedToken` and `TestLostTokenIsReportedWithTheMostRegions`.
  `TestMaximumWithAnEarlierReplacementCoversAMarkedWrite` is expected to fail.
- **Closed by [format 2](../token-format-2.md),** which replaced the fix and the tests above. No node issues a marked component any more (`TestNoMergeHidesALostWrite`).
