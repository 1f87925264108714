# After a second restore, a capture paid another account

- **Found by** a model that did not write the code, testing repeated restores, in three forms. `d572b19` has the last two.
  - `second-restore-keeps-stale-payee-key`: two regions are restored, and one is lost again before it has replicated anything.
  - `second-restore-of-one-region-keeps-stale-key`: two restores of one region lose different shards.
  - `late-disk-credits-wrong-account`: of two restored regions only one resumes, and the other is restored again with an old disk that has reappeared.
- **Symptom.** The capture of a hold credited another account than its payee, or stopped the region with `ledger invariant broken`.
- **Cause.** A hold stores its payee's key, and the key of a lost opening goes to the next account. A restore voids such a hold, but examined only those above its floor. The first restore's void was lost, or the hold was new to the second, and the floor had risen.
- **Fix.** A restore examines the holds from the start of every lost period, of any region, whose end not all shards of the region have passed. All regions of one restore get the same end. Once one of them has resumed, old disks add nothing to the
  others either, since their records may depend on what that one has lost.
- **Cost.** The confirmed writes on such a late disk need the replay.
- **Tests.** `TestSecondRestoreVoidsAHoldForALostAccountAgain`, `TestHoldFloorPrecedesARestoreThatAShardHasNotPassed` and `TestLateDiskAddsNothingOnceAnotherRegionOfItsRestoreHasResumed`.
