# A saturated node answers late, and rejects deposits (open)

**Found** in the documents, by a model that did not write the code. A saturated node has answered after the deadline, and an overload or a slow disk rejects deposits with a retryable error.

**Cause.** A node without a free CPU can send no answer, and every queue is bounded. Deposits that arrive faster than a majority can sync them must wait or be rejected.

**Not fixed.** The cases in which other requests crowded out deposits on a node with capacity to spare are fixed: `blocked-json-reads-reject-deposits`,
`bulk-freezes-bypass-admission`, `expiry-entry-deposes-leader` and `staged-backlog-applied-in-one-turn`. The late answers were not reproduced.

**Test.** `TestEveryDepositOfABurstIsAccepted`, which is expected to fail.
