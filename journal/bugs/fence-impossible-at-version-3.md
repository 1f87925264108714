# Before `cluster upgrade`, a dead node blocks every restore

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** `restore --fence sa` demanded the versions of the nodes of `sa`.
- **Cause.** A restore raises the cluster version, and reused the check of `cluster upgrade`, which needs every node.
- **Fix.** Only a running node of a peer with an earlier release blocks it. One that is down and returns with an earlier release is refused until it is upgraded.
- **Test.** `TestVersionCheckOfARestoreNeedsOnlyTheRunningPeers`.
