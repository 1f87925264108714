# A write replaced the lost component of its consistency token

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** A client whose first call after a restore was a write in the restored region got a valid token back, and was never told that its earlier write may be lost.
- **Cause.** A token has one component per region, and the new write's is higher.
- **Failed attempts.** Returning the lost component leaves the new write uncovered once the client takes the replacement. Rejecting the write breaks the promise that deposits are accepted.
- **Fix.** From cluster version 5, such a write sets a **loss mark**, a further component that is odd while a report is due. A read then fails as with the lost token, and the replacement has the next even
  number. So the released SDKs, which take the maximum of each component, need no change. The SDK merges a call's own token into a write's by itself. If a restore lies between the two, it now repeats the write with that token.
- **Also fixed.** The replacement for a call's own token entered the SDK client's, and could hide its loss. After two restores of all regions, the SDK kept a higher component of the discarded history, and
  failed every read. It now keeps only the newest history's components, and sets the mark if no node has checked those that it drops.
- **A call with its own token.** Its response entered the SDK client's token unchecked, and hid a loss there (found by reading). If a restore lies between the two, the SDK now repeats the write with
  the client's token.
- **Over 14 regions,** the 16 components leave no room for the mark. A longer token is impossible: released SDKs reject it, fail the confirmed write, and send nothing that tells them from other gRPC clients.
  The write returns a **marked component** instead. It lies in the middle of the restore's gap, so it is lost, above the lost write's, and below every valid one. Its offset has the new write's timestamp, for the replacement.
  A flag in the low bits would not do: the writes in flight would outrank every replacement. The timestamp is rounded up, so those clusters plan one more cut after their last posting.
- **Cost.** A client that only writes hands out the mark until it has read once, as it always did with a lost component of another region. After a restore of all regions, a read can report
  a write that has survived. For a merge by the application, see [merge-hides-lost-token](merge-hides-lost-token.md).
  With over 14 regions, the SDK cannot mark a token of a discarded history that the application merges into a newer one. It dropped that silently, and
  `MergeConsistencyToken` now returns `ErrRestored` instead (`TestMergeReportsADiscardedHistoryWithManyRegions`). See also [lookup-omits-its-token](lookup-omits-its-token.md) and [replacement-omits-concurrent-write](replacement-omits-concurrent-write.md).
- **Open.** A restore below cluster version 4 left no gap. Its lost components reach up to the first valid one, so no value lies between them, and with over 14 regions there is no further component.
  `TestWriteMarksAComponentThatARestoreAtVersion3HasLost` is expected to fail there.
- **Failed attempt at that.** A marked component needs unused values above the lost ones, so the configuration got a later gap, as an empty lost period with a token shift. The write was then marked. But a restore stops its region
  while the gap appears, and an upgrade does not. A confirmed write of a node without the new configuration was reported as lost, and such a node read a new token as 2.3 years ahead. A gap that starts in the future needs
  every node to have it by then, which a partition prevents. The period also counted as a restore for `IsBeforeRestore` and `FindRestoreTime`, on which net changes and replays depend.
- **Tests.** `TestWriteKeepsTheLostComponentOfItsToken`, `TestWriteMarksTheLostComponentOfItsTokenWithManyRegions`, `TestLostTokenIsReportedWithTheMostRegions`, and in the SDK
  `TestCallWithItsOwnTokenKeepsTheLossInTheClientToken`, `TestWriteWithACallTokenFromBeforeARestoreLetsANodeMergeIt`, `TestReplacementOfACallTokenDoesNotEnterTheClientToken` and `TestTokenOfADiscardedHistoryFailsOneRead`.
- **Closed by [format 2](../token-format-2.md),** which replaced the marks and most tests above. A write's token keeps a lost element beside the new one, in both formats (`TestLaterWriteKeepsTheLossOfItsToken`).
