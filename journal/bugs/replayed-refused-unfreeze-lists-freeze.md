# A replayed refusal of an unfreeze listed a malformed freeze

- **Found by** a model that did not write the code, testing the [fix for writes without a line](unreplayed-void-reopens-hold.md), which had caused it.
- **Symptom.** After the replay of a summarized period, the lookup of a refused freeze or unfreeze had `lifted_freeze_ids: ["us."]`.
- **Cause.** A replayed refusal stores its first timestamp in the field where these kinds store their lifted freezes.
- **Fix.** A refusal lists no lifted freezes.
- **Test.** `TestReplayedRefusalOfAnUnfreezeLiftsNoFreeze`.
