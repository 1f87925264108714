# An old node ignores the fields of version 4 (`k13-old-node-ignores-new-fields`, `old-node-ignores-read-bounds`)

- **Found by** reading the code; reproduced, also for reads, by a model that did not write the code, testing the clients.
- **Symptom.** During the upgrade from `72d9fb2`, the new CLI's `--freeze-id` lifted every freeze, `--rights-regions` was dropped, and `audit --at` and `changes --start` printed another period. All exited with 0.
- **Cause.** That release discards unknown protobuf fields, and only new nodes had a check. The SDK even retried past their errors until it reached the old node.
- **Fix.** The SDK holds such a request back until one status has shown cluster version 4, which costs a client one extra call. An unfreeze without `freeze_id` is sent earlier only if its ID is already decided. A released node cannot be changed, so a generated gRPC client must still wait itself. A model that did not write the fix then found two new bugs: waiting reads could take the slot of that status (`version-check-blocks-unfreeze`), and `Close` did not wait for a request that was held back (`sdk-callback-after-close`). A node now answers the check from its configuration, and `Close` waits.
- **Test.** `TestRequestsOfVersion4WaitForThatVersion`, `TestVersionCheckNeedsNoSlot` and `TestCloseCompletesAnOperationThatWaitsForTheVersion`.
- **It returned in version 6.** That check was deleted with the support for nodes below version 5, and `match_any_region` was added later. A model then ran the script with `74d0812` as the old release: the new CLI's `--match-any-region` paid one deposit in both regions, and no `duplicate` change followed. Checking the answer, as for `durability`, comes after the second payment. So the SDK keeps such an operation in its retry queue until a status has shown version 6, which costs a client that uses the option one call per region. The queue already handles deadlines, `Close` and failover, for which the first version needed its own code. Generated gRPC clients have no such check. Tests: `TestMatchAnyRegionWaitsForVersion6` and `TestCloseCompletesAnOperationThatWaitsForVersion6`.
- **The Java and TypeScript clients had it too.** Against a dev cluster of `74d0812`, both paid a deposit of 5 in two regions, and `GetPayment` with `match_any_region` missed the first one. The TypeScript client refuses a cluster below version 6, but sent its calls until the first status came. In that interval, a read with a token showed 10 instead of 110, since the token is a new field of the operation; Go and Java send such a token with the batch. Both clients now hold those calls until one of the statuses that they read anyway shows version 6. Holding every TypeScript call would have been shorter, but would make an ordinary payment depend on `GetStatus`. The other fields needed no change: all three clients detect an ignored `durability` or `partition`, and that release answers a session read as a linearizable one, without a token. Tests: `VersionTest` and `version.test.ts`.
