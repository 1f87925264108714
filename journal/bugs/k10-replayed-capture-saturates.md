# K10: a replayed capture saturates its hold's totals

**Found by** a model that did not write the code, reading it. It was then reproduced in a unit test.

**Symptom.** A lost excess capture was replayed after the opening, when new captures had brought the hold's `captured` near 2^63-1. The totals saturated, and no longer added up.

**Cause.** Only ordinary captures had the overflow check.

**Fix.** From cluster version 5, such a replay or completion is `unfunded` with `amount_exceeds_hold`, like one whose money a new write has taken. A replay before the opening cannot meet the limit.

**Test.** `TestReplayedCaptureCannotExceedTheLargestTotal`.
