# replay-fails-with-fenced-region, replay-aborts-on-fenced-account

**Found by** a model that did not write the code, testing `restore --fence`.

**Symptom.** The documented `replay` waited for the fenced region until its timeout. With `--region`, one write that named a lost account of that region aborted all later ones.

**Cause.** The command selected every region with a restore count, which a fence raises too. A replay's lookup of an unknown account waited for the owner, and its retryable error cancelled the batch.

**Fix.** The command skips fenced regions, and open ones while any is closed, and names them. The lookup fails at once if the owner is fenced, and the write is listed as `unfunded`.

**Cost.** While one region is closed, a late replay into an open one needs `--region`.

**Tests.** `TestReplaySkipsRegionsThatMayBeDown` and `TestReplayThatNamesALostAccountOfAFencedRegionIsUnfunded`.
