# The expiries of archived holds formed an entry of 16 MB

**Found by** a model that did not write the code, letting 1,100 archived holds with large captures come due together. The shard stalled and had elections.

**Cause.** An entry took 512 expiries, each with the archived postings of its hold as evidence. Only their number was bounded.

**Fix.** An entry takes no further expiry from 64 KiB on.

**Cost.** Such holds expire at one entry per commit, so a few at a time.

**Test.** `TestExpiriesOfArchivedHoldsFormSmallEntries`.
