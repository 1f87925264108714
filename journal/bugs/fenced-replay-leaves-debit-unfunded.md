# While a region is fenced, a replay can leave a debit of forwarded money unfunded

**Open.** Found by a model that did not write the code, with 60 random histories of closures in the simulator. It remains after [two](fenced-replay-forwards-money-of-debit.md) [fixes](fenced-replay-funds-later-debit-first.md).

**Symptom.** With seed 32, an account had 82, and got 100 by forwarding. Its withdrawal of 182 stays `unfunded`, and 138 go to its later successor. The command lists the withdrawal, and exits with 1.

**Cause.** Not found. No fix was tried.

**Also seen.** With the seeds 20 and 30, a closed account keeps the amount of a hold that had expired in the lost period, and nothing is listed. The restored region's clock lags without a majority of the regions,
so the hold is probably not yet due. That was not checked.

**Test.** `TestReplayOfRandomClosuresWhileARegionIsFenced` is expected to fail.
