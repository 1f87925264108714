# `replay --region` took the money of another closed region's earlier writes

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** `eu` had held 100 and captured 40, and `us` had then withdrawn the other 60. After a restore of both, `replay --region us` applied the withdrawal first. The hold and its capture stayed `unfunded` in every later replay.
- **Cause.** Only one run orders the writes of several regions.
- **Fix.** The command refuses `--region` for a closed region while another one is closed and not fenced.
- **Cost.** The closed regions must be up at the same time.
- **Second fix.** A fenced region's writes are replayed after its own restore, so `restore us --fence eu` and a replay before that of `eu` gave the same symptom (`fenced-regions-writes-unfunded`).
  The command now sends an unfunded hold again with its settlement, if a void or final capture has ended it. If the account can pay the captures, the ledger advances the rest, which the follow-ups release and repay.
  It does so only while all regions restored since the fence are closed, since an open one could spend the money that repays the advance.
  With 150 random holds and withdrawals of two regions on real processes, one seed left 6 payers with wrong balances before, and none of 6 seeds left any after.
- **Failed attempt.** Doing that only for the fenced region left a hold of the other unfunded, which had needed the fenced region's rights.
- **Open.** Other writes that needed the money only for a while can stay `unfunded`: a hold that expired, or transfers that came back. An advance for them needs the first timestamps of other regions' replayed debits,
  which no posting has; that change of the format was not tried. A deposit, a replay and a withdrawal repair it.
  A new write after `open us` can take the money for good. No fix exists for that: the survivors are the same as if `eu` had written nothing, and `--fence` exists to serve without it.
- **Tests.** `TestReplayOfOneOfSeveralClosedRegionsIsRefused`, `TestEndedHoldGetsAnAdvanceOnlyIfItsCapturesAreCovered` and `TestDebitBeforeTheRestoreOfAFencedRegionLeavesItsWritesFunded`, whose case with an opening is expected to fail.
