# An archived freeze of another region could not be lifted while the store was down

**Found** by a model that did not write the code, testing the archive. The unfreeze got 503 for the whole outage.

**Cause.** The leader took no evidence of another origin from a peer, since the answer may include postings of other segments.

**Fix.** It now does. A command looks up only freezes of other origins, and a duplicate of one changes nothing. Omitting the evidence for a freeze in force was rejected: a command in flight may lift
it first, and the unfreeze would be refused with `freeze_not_found`.

**Cost.** None.

**Tests.** `TestArchivedFreezeOfAnotherRegionIsLiftedWhileTheStoreIsDown`.
