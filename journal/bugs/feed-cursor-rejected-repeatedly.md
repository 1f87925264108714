# Feed cursors are rejected throughout an upgrade

- **Found by** a model that did not write the code, testing upgrades.
- **Symptom.** In a cluster that had been restored, a consumer behind a load balancer had to rebuild again and again while a region had both releases.
- **Cause.** A node of `72d9fb2` drops `restore_count` from the cursor, and a new node rejected the 0.
- **Fix.** Below version 4, a cursor with 0 keeps 0, so the one rebuild happens at `cluster upgrade`. Issuing 0 for every cursor there would have moved the bug to `d572b19`, whose nodes reject it.
- **Test.** `TestCursorOfAnOldNodeIsRejectedOnlyAfterTheUpgrade`.
