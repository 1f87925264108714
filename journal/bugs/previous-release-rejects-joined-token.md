# Open: the previous release rejects a token of two elements

- **Found by** a model that did not write the code, on a dev cluster with nodes of `74d0812` and of this release.
- **Symptom.** A region had once been restored. A write with a token from before that, even of a surviving write, got a token of two elements from an upgraded node at cluster version 5.
  A node of `74d0812` answered a read with it with `INVALID_ARGUMENT`, and the SDK of that release cannot parse it. Both run beside upgraded nodes in the documented procedure.
- **Cause.** [Format 2](../token-format-2.md) keeps the two sides of a restore apart, and that rule was not gated on version 6.
- **A second defect.** The replacement of a token with a pending loss mark had no mark. The previous SDK merges a replacement by the maximum, so the mark stayed pending, and all its later reads would fail.
- **Fix.** Below version 6, a write joins the sent vector as it did before, with a loss mark if that hides a lost write. A replacement has the next mark.
- **Open, with over 14 regions.** A vector has no room for the mark, so a write with a lost token still returns two elements. The previous release returned a marked component, which its SDK decodes from the text of an error.
- **Open, with this release's SDK.** It keeps the two sides of a restore apart, and a node of `74d0812` rejects its reads. It also learns no replacement from such a node, which sends no error details. So it is deployed
  after the nodes, and rolled back before them.
- **A third defect.** This SDK omits such a token from a write, but decided that at the submission and formatted the token at the sending. A response in between added the second vector, and the write failed with `ErrInvalid`.
  `TestUpgradeFromPreviousRelease` showed it in one of three runs on a busy machine. Both now happen at the sending; see `TestWriteOmitsATokenThatSpansARestoreOnlyAfterItsSubmission`.
- **Tests.** `TestReplacementRaisesThePendingLossMark`, and `TestWriteBelowVersion6ReturnsOneElement`, which is expected to fail for 15 and 16 regions.
