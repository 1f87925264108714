# `replay --region` took the money of another closed region's earlier writes

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** `eu` had held 100 and captured 40, and `us` had then withdrawn the other 60. After a restore of both, `replay --region us` applied the withdrawal first. The hold and its capture stayed `unfunded` in every later replay.
- **Cause.** Only one run orders the writes of several regions.
- **Fix.** The command refuses `--region` for a closed region while another one is closed and not fenced.
- **Cost.** The closed regions must be up at the same time.
- **Not changed.** The writes of a fenced region are replayed after its own restore, so a replay or an opening before that can leave them `unfunded`, as a new write can after any opening. That case was not run.
- **Test.** `TestReplayOfOneOfSeveralClosedRegionsIsRefused`.
