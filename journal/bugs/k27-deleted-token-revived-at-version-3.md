# At cluster version 3, peers revive a token that was deleted from a stopped node's file (open)

- **Found by** reading the journal. Reproduced on real processes, with a cluster that `72d9fb2` created. It takes an edit that deletes the token's hash from `issued_tokens` too. The documented edit, of `tokens` alone, revokes it.
- **Cause.** From cluster version 4, a digest in the file exposes that edit. `72d9fb2` rejects an unknown field, and must be able to read the file at version 3.
- **No fix at that version.** The edited file equals, byte for byte, that of a node which made other changes while the token was created elsewhere. There the token must stay valid. The test asserts that equality.
  A second file with the node's last list would tell them apart, but `72d9fb2` writes none, and it would go stale in a rollback. `cluster upgrade` ends the defect.
- **Test.** `TestTokenDeletedFromAStoppedNodeStaysRevokedAtVersion3` is expected to fail.
