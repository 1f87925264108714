# A write replaced the lost component of its consistency token (open with over 14 regions)

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** A client whose first call after a restore was a write in the restored region got a valid token back, and was never told that its earlier write may be lost.
- **Cause.** A token has one component per region, and the new write's is higher.
- **Failed attempts.** Returning the lost component leaves the new write uncovered once the client takes the replacement. Rejecting the write breaks the promise that deposits are accepted.
- **Fix.** From cluster version 5, such a write sets a **loss mark**, a further component that is odd while a report is due. A read then fails as with the lost token, and the replacement has the next even
  number. So the released SDKs, which take the maximum of each component, need no change. The SDK merges a call's own token into a write's by itself. If a restore lies between the two, it now repeats the write with that token.
- **Also fixed.** The replacement for a call's own token entered the SDK client's, and could hide its loss. After two restores of all regions, the SDK kept a higher component of the discarded history, and
  failed every read. It now keeps only the newest history's components, and sets the mark if no node has checked those that it drops.
- **Cost.** A client that only writes hands out the mark until it has read once, as it always did with a lost component of another region. After a restore of all regions, a read can report
  a write that has survived. An application that itself merges a lost token with a later one of that region still gets their maximum.
- **Open.** A token has 16 components, so it has no room for the mark in a cluster of over 14 regions. `TestWriteMarksTheLostComponentOfItsTokenWithManyRegions` is expected to fail there.
- **Tests.** `TestWriteKeepsTheLostComponentOfItsToken`, and in the SDK `TestWriteWithACallTokenFromBeforeARestoreLetsANodeMergeIt`, `TestReplacementOfACallTokenDoesNotEnterTheClientToken` and `TestTokenOfADiscardedHistoryFailsOneRead`.
