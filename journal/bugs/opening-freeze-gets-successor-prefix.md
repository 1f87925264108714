# An account that was opened frozen with a retired prefix got the successor's freeze ID

This also covers replay-fails-for-opening-freeze-of-retired-prefix.

**Found by** two models that did not write the code. After the retirement of `eu`, the freeze of a new `eu.carol` was `us.opening-freeze`, so an unfreeze of `eu.opening-freeze` was refused.
After a restore from before the retirement, `eu` replayed the opening as `eu.opening-freeze`, and the recorded unfreeze of `us.opening-freeze` was lost.

**Cause.** The ledger stored that freeze under its plain name, which stands for the prefix of the deciding region. The limit of 64 freezes per prefix was also counted by deciding region.

**Fix** (version 7). The leader puts the account's prefix into the command, and the ledger stores the freeze under the inherited name. The ledger could not look the prefix up itself, since a follower's configuration may lack that region.
The limit counts by prefix. Existing freezes keep their IDs, and a replayed unfreeze that finds no `opening-freeze` under the recorded prefix lifts that of the region that opened the account.

**Tests.** `TestOpeningFreezeHasTheRetiredPrefixOfItsAccount`, `TestRetiredPrefixHasItsOwnFreezeLimit` and `TestReplayedUnfreezeLiftsAnOpeningFreezeOfAnotherPrefix`.

**Cost.** Two bytes in such a command, and the inherited name in its freeze.
