# `replay --region` took the money of another closed region's earlier writes

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** `eu` had held 100 and captured 40, and `us` had then withdrawn the other 60. After a restore of both, `replay --region us` applied the withdrawal first. The hold and its capture stayed `unfunded` in every later replay.
- **Cause.** Only one run orders the writes of several regions.
- **Fix.** The command refuses `--region` for a closed region while another one is closed and not fenced.
- **Cost.** The closed regions must be up at the same time.
- **Open.** A fenced region's writes are replayed after its own restore. With `restore us --fence eu` and a replay before that of `eu`, real processes gave the same symptom (`fenced-regions-writes-unfunded`). They did not with one replay after both restores,
  and a deposit of 60, a replay and a withdrawal of 60 repaired it. A new write after `open us` can take that money for good.
  No fix exists for the opening: the survivors are the same as if `eu` had written nothing, and `--fence` exists to serve without it. Refusing or deferring the replay of `us` only leaves more money to such new writes.
  The replay alone could be funded by an advance, if the ledger knew the first timestamps of other regions' replayed debits. No posting has those, and that change of the format was not tried.
- **Tests.** `TestReplayOfOneOfSeveralClosedRegionsIsRefused`. `TestDebitBeforeTheRestoreOfAFencedRegionLeavesItsWritesFunded` is expected to fail.
