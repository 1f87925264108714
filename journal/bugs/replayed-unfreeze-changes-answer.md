# replayed-unfreeze-changes-answer

**Found by** a model that did not write the code, testing restores.

**Symptom.** Two regions had lifted one freeze during a partition. After a restore and a replay, the retry of the lost unfreeze had an empty `lifted_freeze_ids`.

**Cause.** The replay stored only those of the answer's freezes that were still in force.

**Fix.** From cluster version 5, it stores all of them. Lifting a freeze twice is harmless, as concurrent unfreezes do it. This costs nothing.

**Test.** `TestReplayedUnfreezeListsAFreezeThatAnotherRegionHasLifted`.
