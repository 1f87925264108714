# `replay --region` took the money of another closed region's earlier writes

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** `eu` had held 100 and captured 40, and `us` had then withdrawn the other 60. After a restore of both, `replay --region us` applied the withdrawal first. The hold and its capture stayed `unfunded` in every later replay.
- **Cause.** Only one run orders the writes of several regions.
- **Fix.** The command refuses `--region` for a closed region while another one is closed and not fenced.
- **Cost.** The closed regions must be up at the same time.
- **Second fix.** A fenced region's writes are replayed after its own restore, so `restore us --fence eu` and a replay before that of `eu` gave the same symptom (`fenced-regions-writes-unfunded`), for every write that needed the money only temporarily.
  The command now sends each unfunded debit again with a `returning_amount`: the later unfunded credits of its account, plus what its hold has released. If the account lacks at most that, the ledger advances it, and those writes repay it.
  A hold counts as released if a write has ended it, or if its deadline precedes the account's last debit. When nothing else helps, the command expires such holds on the accounts that lack money, as the replay in timestamp order does.
  It does all that only while no region is fenced, and an [open region](late-replay-takes-full-advance.md) limits the advance.
  A debit whose funding the record lacks stays `unfunded`: the command fetches the funds of the payers, and counts no credit of one that cannot pay all its debits, nor a capture or refund whose hold or payment has no line.
  4 of 40 seeds of the random test failed before, and none of 300 after.
- **Failed attempts.** Doing that only for the fenced region left a hold of the other unfunded, which had needed the fenced region's rights. Advancing only for holds that a void or final capture had ended
  missed expired holds, transfers that came back, and raised holds (`fenced-raised-hold-unfunded`, found by a model that did not write the code).
- **Open.** A new write after `open us` can take the money for good. No fix exists for that: the survivors are the same as if `eu` had written nothing, and `--fence` exists to serve without it.
- **Tests.** `TestReplayOfOneOfSeveralClosedRegionsIsRefused`, `TestDebitGetsAnAdvanceOnlyUpToItsReturningAmount`, `TestReplayBeforeTheRestoreOfAFencedRegionLeavesItsTemporaryDebitsFunded`,
  `TestReplayAfterEachRestoreOfFencedRegionsGivesEveryBalance`, and `TestDebitBeforeTheRestoreOfAFencedRegionLeavesItsWritesFunded`, whose case with an opening is expected to fail.
