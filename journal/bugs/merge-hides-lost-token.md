# `MergeConsistencyToken` hid a write that the restore of one region had lost

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** An application merged the token of a lost write with a later one of that region, in either order. The merge returned nil, and the next read lacked the confirmed write.
- **Cause.** The merge took the maximum of each component. Writes and lookups had a check for a restore between two components, and the merge had none.
- **Fix.** The merge collects the components that the maximum hides across a restore, and a pending loss mark that a reported one outranks (`client/merged_token.go`). It reads with just those, and returns `ErrRestored`
  unless a node accepts them. It remembers 4,096 checked tokens, so that each is reported once. A call that was in flight during a merge is treated like one with its own token, since its response could hide the merged loss.
  A node sets the loss mark when it merges two tokens of one request.
- **Regression** (merge-in-closed-region-reports-loss, found by a model that tested the fix). The check read an account that need not exist. A closed region answers that with a retryable error, so a surviving token
  was reported after 2 s. It now reads the end of the feed, which names no account.
- **A gap** (merge-during-repeated-write-hides-loss, found likewise). A lost token that was merged while a write was being repeated with the client's token was hidden by that response, in 16% of the trials. The write is now
  repeated again if the components that it replaces have changed. A response's check and merge exclude a merge by the application, which costs each confirmed write a read lock.
- **Rejected.** Reporting without asking a node. That fails for every surviving write, and without any restore for two tokens that are 14 months apart. Keeping the lower component until a read has sent it
  leaves the higher one's write uncovered in that read, and in an exported token.
- **Cost.** Such a merge blocks for a read. If no node answers within `AttemptTimeout`, it reports a write that may have survived. A client reports one loss mark once, whichever user's token has it.
- **Open.** A restore at cluster version 3 left no gap, so its lost components look like any earlier ones. A lookup or a write with its own token hides them likewise.
- **Failed attempt.** The merge checked every component that the maximum hides, not only those across a gap. That reported the loss. But it applies to every cluster, restored or not: a merge of two tokens
  of a cut-off region, 1 µs apart, blocked for 2 s at a mock node, and returned a false `ErrRestored`. Returning nil after a timeout would hide the loss again.
- **Why the SDK cannot do it alone.** Two tokens from before and after such a restore are, byte for byte, tokens that a cluster without a restore could have issued. So the merge needs either a node, or the lost periods
  from a node that it has reached before. The API does not have those, and a merge right after `New` precedes every response.
- **Tests.** Those in `client/merged_token_test.go`, of which `TestMergeReportsAWriteThatARestoreAtVersion3HasLost` is expected to fail; `TestSecondTokenOfARequestKeepsTheLossOfTheFirst`; and
  `TestClientsPassOnTokensAfterTheRestoreOfARegion`.
- **Since [format 2](../token-format-2.md),** which replaced the fix and the tests above, a merge keeps the elements from both sides of a restore, and calls no node (`TestNoMergeHidesALostWrite`). Only two tokens of format 1 around a restore at
  version 3 are still merged wrongly, also when the later one is the response to the client's own write. `TestMergeOfFormat1KeepsAWriteThatARestoreAtVersion3HasLost` is expected to fail.
