# An old node ignores the fields of version 4 (`k13-old-node-ignores-new-fields`, `old-node-ignores-read-bounds`)

- **Found by** reading the code; reproduced, also for reads, by a model that did not write the code, testing the clients.
- **Symptom.** During the upgrade from `72d9fb2`, the new CLI's `--freeze-id` lifted every freeze, `--rights-regions` was dropped, and `audit --at` and `changes --start` printed another period. All exited with 0.
- **Cause.** That release discards unknown protobuf fields, and only new nodes had a check. The SDK even retried past their errors until it reached the old node.
- **Fix.** The SDK holds such a request back until one status has shown cluster version 4, which costs a client one extra call. An unfreeze without `freeze_id` is sent earlier only if its ID is already decided. A released node cannot be changed, so a generated gRPC client must still wait itself. A model that did not write the fix then found two new bugs: waiting reads could take the slot of that status (`version-check-blocks-unfreeze`), and `Close` did not wait for a request that was held back (`sdk-callback-after-close`). A node now answers the check from its configuration, and `Close` waits.
- **Test.** `TestRequestsOfVersion4WaitForThatVersion`, `TestVersionCheckNeedsNoSlot` and `TestCloseCompletesAnOperationThatWaitsForTheVersion`.
