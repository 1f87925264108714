# At cluster version 3, peers revive a token that was deleted from a stopped node's file

- **Found by** reading the journal. Reproduced on real processes, with a cluster that `72d9fb2` created. It takes an edit that deletes the token's hash from `issued_tokens` too. The documented edit, of `tokens` alone, revokes it.
- **Cause.** From cluster version 4, a digest in the file exposes that edit. `72d9fb2` rejects an unknown field, and must be able to read the file at version 3.
- **Fix.** A node keeps a **stored copy** of its configuration in `.cluster.json.stored`, and does not start on a file that lacks one of its tokens in both lists, as at version 4. `issued_tokens` only grows, so a copy that went stale
  in a rollback can miss an edit, but invents none. A file with a lower version, or of a restore, is not compared.
- **Cost.** A second write per change, until the cluster has version 4. An export from the other side of a partition can be refused too; the message names the file to delete.
- **Open.** If an earlier release stored the token, or the directory is read-only, there is no copy. The edited file then equals, byte for byte, that of a node which made other changes while the token was created elsewhere.
  There the token must stay valid, so no rule is right in both cases. `cluster upgrade` ends the defect.
- **Tests.** `TestStoppedNodeAtVersion3RejectsATokenThatIsDeletedFromBothLists`. `TestTokenDeletedFromAStoppedNodeStaysRevokedAtVersion3` asserts that equality, and is expected to fail.
- **Closed.** No node runs below version 5 any more, and each rewrites its file with the digest at its first start ([version-6.md](../version-6.md)). The stored copy and both tests are deleted.
