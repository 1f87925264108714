# second-restore-voids-reopened-hold

**Found by** a model that did not write the code, testing restores.

**Symptom.** A replay had reopened an extended hold after a summary. A second restore, which lost nothing, voided it without releasing its amount, and the replay reserved that again. 300 stayed held for good.

**Cause.** The second rebuild passed the old summary again, and resolved the adjustment's old deadline entry by name, which found the reopened part. It had also counted that part as open before it voided it.

**Fix.** The rebuild skips an entry that is no longer open if the hold has a later part. It computes the unexplained held amounts after the voids, so each account's held amount equals its open holds by
construction. A check that fails the restore was not added, since it would stop the restore of a region that has this damage. The next rebuild that passes the summary releases such money. This costs nothing.

**Test.** Every cell of `TestHoldTable` requires that a second restore has no repairs.
