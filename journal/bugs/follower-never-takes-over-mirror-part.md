# Under steady load, followers stopped deleting history after the mirror had changed its region

**Found by** a model that did not write the code, when an unrelated change moved the schedule of `TestThirdRegionTakesTheMirrorWhileTheStoreOfTheNextIsDown`. Both followers stayed at one segment while the leader deleted 35 more.

**Cause.** Each replica selects the mirror's region by itself. If the leader has confirmed a part in one region, and a follower probes another, only the follower can send it there. It waited until no part at all had been confirmed for 4 s,
which never happens under load, so its disk kept filling until the load paused.

**Fix.** A part that another replica has sent postpones the takeover only for its own and later segments. A first attempt kept one flag for the takeover, which every later part cleared, so that each skipped part waited its own 4 s.

**Cost.** None, except that a follower sends those parts.

**Tests.** That test, and `TestFollowersDeleteUnderLoadAfterTheMirrorHasReturnedToTheNextRegion`.
