# With three regions, a repair flooded the narrower link

**Found by** a model that did not write the code, testing the fix of [archive-repair-floods-link](archive-repair-floods-link.md). With one link of 10 Mbit/s and one unlimited, a repair of 24 to 41 MB delayed deposits over the first by 15 s.

**Cause.** Each request for a chunk went to every region, and the window followed the first reply.

**Fix.** The first request for a chunk goes only to the region that sent the last one. A repeated request goes to all, with the window back at one chunk. In the script, the narrow link now carries 3.8 of 31 MB, and the delay is 0.6 s.

**Cost.** One timeout each time that region lacks a chunk or stops answering.

**Test.** `TestRepairAsksOnlyTheRegionThatAnswersFirst`.
