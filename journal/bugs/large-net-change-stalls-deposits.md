# A large net change stalled deposits

**Found by** a model that did not write the code, testing the mitigation of [k28](k28-convergence-exceeds-5s.md), of which it is a regression. After a partition with 200,000 openings of 600 bytes of metadata, the receiving
region stalled its deposits four or five times, for up to 0.76 s. With four shards and 1,000,000 plain openings, it stalled once, for 0.6 s.

**Cause.** The raised limit counted the postings of one shard. A receiver reserves at most 64 MiB for a net change, and copies a larger one on its event loop whenever the buffer grows. A node also applies the
net changes of all its shards at one cut.

**Fix.** A net change is abandoned for a replay if its verbatim postings exceed 56 MiB. The limit of 262,144 is divided among the shards, down to the earlier 65,536 each.

**Cost.** Such backlogs converge at the speed of a replay. With four shards or more, the count limit is that of the last release.

**Test.** `TestNetChangeThatWouldStallItsReceiverIsAbandoned`.
