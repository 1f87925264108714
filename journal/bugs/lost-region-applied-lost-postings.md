# A lost region could not be restored if it had applied lost postings of another (in part open)

- **Found by** the simulator, losing two regions while the others caught up (3 of 35 seeds). The manual had it as a limit. When the nodes of two regions lose their links one by one under load, 70 of 81 seeds have such a cut.
- **Symptom.** `restore` failed, and so did `--fence` of that region.
- **Cause.** A survivor stores each region's stream as it arrives, before it can apply it. So it may have a cut of one lost region without the postings of the other that the cut covers. Those records
  cannot be dropped, since the survivor's log is append-only, and they are confirmed.
- **Fix.** The other region's stream is extended until it covers that cut. Only a restore with such a cut, which always failed, replays its regions three times:
  1. Each region's own stream shows by how much it overdraws a share without the lost grants.
  2. Each region posts those grants, with the lowest timestamp that a lost posting can have and with an `advance` if its share lacks them. Then it posts its usual repairs, and a cut at the highest timestamp that another has applied.
     Only the grants change another region's share, so provisional records can stand for the others' repairs. That also holds if each has applied lost postings of the other.
  3. Each is built with the others' extensions and with every check. It fails unless it appends the same records as before.

  A hold whose payee's opening is lost is voided, also below its own region's floor, since the next account gets that key.
- **Regressions.** [advance-never-repaid](advance-never-repaid.md) and [second-restore-keeps-stale-payee-key](second-restore-keeps-stale-payee-key.md).
- **Rejected.** Applying such a cut only as far as the postings survive makes a region's markers fall. An advance at the end of the spending region's stream comes too late for a survivor, which applies the debit first.
- **Open.** The restore still fails in these cases. The first, and a lost freeze, stopped 2 of the 70 seeds.
  - A surviving posting is on an account whose opening is lost. It has only the account's key. Neither the ID nor the currency survives, and a placeholder would keep the money when the replay opens the account under another key.
  - The granting shard has also lost the cut with the account's opening, or the share is overdrawn inside a third region's summarized period.
  - With `--fence`, the fenced region is not replayed, so nothing shows what it has spent. Restoring both works.
- **A lost freeze.** The restore also failed if a surviving unfreeze lifted a lost freeze, which the replay would post again after it. The joint restore's random test skipped those seeds, 7 of 60. Such an unfreeze lifts nothing, so the restore now
  continues. After its writes, the replay looks up each freeze and its unfreeze in another region, and lifts the freeze again if the ledger has it later. Without the unfreeze's answer the account stays frozen, which an operator can see and undo.
  Posting the freeze as a repair was rejected by reading the code: it needs its exact timestamp, among repairs with earlier ones, and its annotation is lost.
- **Cost.** Two more replays. Each such advance is [unfunded](k05-advance-is-unfunded.md) until the clients' records are replayed.
- **Evidence.** `TestReplayAfterAJointRestoreGivesEveryBalance` loses two or three regions, each stream at a round of its own, in two of three seeds restores again, replays, opens, captures every hold, and compares each balance with a model.
  Of 600 seeds, none had a wrong balance, and 12 ended with [`ambiguous`](k06-replay-is-not-exact.md) writes after the second restore. An earlier run found [summarized-repair-pays-twice](summarized-repair-pays-twice.md).
  It has no archive, freeze or refund, and posts on no account whose opening can be lost.
- **Tests.** `TestRegionThatHasAppliedLostPostingsOfAnotherIsRestored` and `TestRestoreOfTwoRegionsConservesMoney`. `TestReplayLiftsALostFreezeWhoseUnfreezeHasSurvived`. `TestRegionThatHasUsedALostOpeningIsRestored` is expected to fail. A seed of
  `TestRestoreOfTwoRegionsConservesMoney` that meets that case repeats the restore with the regions' disks, as the error advises, and must then pass every rule of the checker, with no write lost. None of the first 60 seeds meets it now.
