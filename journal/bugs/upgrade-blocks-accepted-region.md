# upgrade-blocks-accepted-region

**Found by** a model that did not write the code, attacking the [fix of K1](k01-accept-unreplayed-pays-twice.md).

**Symptom.** d572b19 had opened a region with `--accept-unreplayed`, and it had taken plain IDs since. The new binary rejected them all, deposits included, already at version 4. If the old
release had executed one summarized payment again, no replay could end that.

**Cause.** The new rule depended only on the count of unreplayed payments. Once a release without the rule has served the shard, that count may never reach 0.

**Fix.** `open --accept-unreplayed` gives the region the state `restricted`, which needs version 5, and the rule does not apply in the state `open`. Tying the rule to the version of the restore was
rejected, since it would not protect a region that is still closed at the upgrade.

**Cost.** In a region that an earlier release has opened, the retry of an unreplayed payment with a plain ID still pays twice, as its operator accepted then. Its next restore counts those payments again,
and then needs the flag, which restricts their shards.

**Test.** `TestRegionThatAnEarlierReleaseHasOpenedStillTakesPlainIDs` (simulator), which also has the expected failure for that cost.
