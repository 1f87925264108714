# K8: a diverged replica serves, and outvoted the good one with its copy

**Found by** a model that did not write the code, by reading. The simulator reproduces both parts by changing an entry in flight, which the fault model excludes.

**Fixed: the outvoting.** A replica that copied the diverged leader had no vote only while both it and the good replica remembered that. After a restart of either, the two discarded the good one.
From cluster version 5, a copy is marked on its disk, in the frame of its snapshot, and has no vote until it has matched both others. With an archive it must match every window of accounts, since it
may have copied an image. Until then, no replica of that shard is rebuilt automatically, which on a large shard takes hours, and a restart begins again. `TestCopyOfLeaderDoesNotOutvoteFollower` and
`TestVerifiedCopyOutvotesAfterARestart` show it.

**Fixed: the index of IDs.** The comparison omitted it, so a leader that had indexed a payment under a wrong hash paid its retry again, and confirmed that. The runs differ between replicas,
and a running hash of the insertions would miss damage after them. So each replica compares its index with its history, which the fingerprint covers. Four times a second it looks up the next 256 postings of the memtables,
and 16 drawn postings of the runs. A full memtable takes about two minutes, and a flush verifies a checksum of the insertions, so that damage is not written under valid block checksums. A replica that
finds a difference is suspended, and rebuilds its index. From cluster version 5 the fingerprint also has each account's entry in the table of IDs, the head and length of its chain, and its freezes.
`TestIndexThatLacksAnIDIsRebuiltBeforeTheRetry`, `TestDamagedMemtableIsNotFlushed` and `TestFingerprintCoversLookupStateFromVersion5` show it.

**Fixed: serving after a comparison.** A leader that differed from its only running follower, or from two that differed from each other, raised an alarm and kept answering. It now gives a retryable error until a replica that is no
unverified copy matches it (`TestDisputedLeaderAnswersOnlyOnceAThirdReplicaConfirmsIt`). That costs the shard's availability while one replica has diverged and another is down or a new copy.

**Fixed: the payee table.** A flipped bit in an entry named another account. The leader put that key in its Raft entry, so all replicas credited it and no comparison could notice. An entry's stored hash is now XORed with its key
and currency, and an entry of the payee cache has a checksum. A damaged one is a miss, and the leader asks the payee's shard. That takes no memory in the table, has no delay, and stops nothing.
`TestFlippedBitCausesAMissInsteadOfAWrongPayee` and `TestDamagedCacheEntryIsAMiss` show it.

**Fixed: the schedule of holds.** A damaged entry kept its hold from expiring. It cannot expire one early, since applying an expiry reads the deadline from the history. The schedule now keeps the sum of its entries' hashes,
and four times a second a replica verifies 4,096 entries of a copy-on-write clone. After a difference it discards its image, and replays its history. Adding the schedule to the fingerprint was rejected: one replica has it from an image
of an earlier release or a restore, and another from the history, and any harmless difference would stop a leader. `TestHoldWithDamagedDeadlineInTheScheduleExpires` and `TestVerificationPassesWhileTheTreeChanges` show it.

**Open: serving until a check finds the damage.** A different history shows within a second. A wrong balance shows once its window of 512 accounts per owner is compared, at one window per second. The filter of archived IDs
is verified only when it is flushed. A checksum covers only the time after it was computed: a payee table keeps what it has copied from a diverged replica until its node restarts, and a damaged schedule
stays if an image stores it and is loaded before the pass ends. The retained postings of archived holds have no check.

No check inside a node can close that. An answer leaves one node, so its memory can change after the last check, and a defect that all replicas share passes every comparison. A client would have to get
equal answers from two replicas, each of which executes the read or the write. That is another protocol for clients, and adds a round trip to every request. Withholding only the leader's answers until a follower
has confirmed its history would narrow the window for writes at the same price, and leave reads as they are. It was not built. `TestDivergedLeaderGivesNoAnswer` is expected to fail.
