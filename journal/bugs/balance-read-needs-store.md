# The balance of an account with a reference needs the archive (open)

**Found** by a model that did not write the code, testing the archive. While the store is down and no other region can answer, `GetAccount` and `batchGet` return 503 for an account whose
opening has a reference or metadata and is archived. So do they for one with an archived freeze that the leader has not described yet. Payments continue.

**Cause.** The response includes those annotations, which only the postings have.

**Not fixed.** These were examined by reading, and not built:

| Attempt | Obstacle |
| --- | --- |
| Omit the annotations | A client would take them for empty, which is a wrong answer. |
| Omit them only on request | That is a new option of the API, and helps no existing client. |
| Cache the recent ones | The first read during an outage still fails. |
| Keep them in memory and in the image | Up to 1.3 KB per account beside about 90 bytes now, so an upgrade could exhaust a node's memory. |
| A history log of openings that is never archived | It needs an index whose runs are never dropped, and changes checkpoints, snapshots, restore points and backups. This is the right fix, but it risks stored data to end a retryable error. |

**Test.** `TestBalanceOfAnAccountWithAReferenceNeedsNoStore` is expected to fail.
