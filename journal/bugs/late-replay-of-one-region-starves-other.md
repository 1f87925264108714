# `replay --region` took the money of another open region's earlier writes

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** `us` and `eu` were restored together and opened. `replay --region us` applied a transfer of the whole balance. An earlier hold of `eu`, its capture and a transfer back then stayed `unfunded`. d572b19 has it too.
- **Cause.** Only one run orders the writes of several regions, and the [refusal](replay-of-one-region-starves-another.md) of `--region` covered only closed ones.
- **Fix.** The command also refuses `--region` for an open region if the last lost period of another open one overlaps its own. On real processes, the replay of both then applied all four writes.
- **Regression.** A model that tested the fix found `open-regions-unreplayable-while-third-is-closed`: while a third region was closed, no form of the command replayed the two open ones. The refusal now applies only if no region is closed,
  since only then can one run have both. With a closed third region, `--region` can therefore still take the other's money.
- **Cost.** If that other region is down, its lines must be removed from the record, instead of passing `--region`.
- **Open.** One region is replayed while the other is fenced, or while only one of them is open, and the other's first replay follows its `open`. Both orders of opening showed that on real processes.
  If the other is replayed while it is closed, it gets an advance for the money that returns, and nothing stays `unfunded`.
- **Why.** The configuration does not say whether a region has been replayed, so a refusal would also stop the documented replay of a fenced region after the other has been opened.
  An advance in an open region [created money](late-replay-takes-full-advance.md). Neither was tried again.
- **Tests.** `TestReplayOfOneOfSeveralOpenRegionsThatWereLostTogetherIsRefused`. `TestDebitBeforeTheRestoreOfAFencedRegionLeavesItsWritesFunded` has the rest as an expected failure.
- **Closed** by [removing the late replay](../replay-only-while-closed.md). The configuration now says whether a region has been replayed, and `TestOpeningNeedsTheReplayOfEveryClosedRegion` replaces those cases.
