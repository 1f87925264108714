# A restore can keep an attempt whose retry had another outcome

- **Found by** the simulator, restoring from the disk of a deposed leader (1 of 60 seeds).
- **Symptom.** A deposed leader stored a debit that was never committed. Its successor refused the retry, and then both other disks of the group were lost. The restore keeps the debit, and the replay lists a `conflict`.
- **Cause.** The surviving disk is the same as in a run in which a follower stored the entry and the client got its confirmation.
- **Open.** The restore drops such entries if anything that survives contradicts them. Otherwise it cannot tell: dropping all of them would lose the last confirmed writes of every restore from disks, also for clients that keep no record. The replay does know, but a reversal could be unfunded, and the ID would have two outcomes in an append-only history.
- **Why no restore can be right.** Take two runs in which the leader stores the entry and is cut off. In one, a follower has stored it too, and the successor commits it and confirms the retry. In the other, the successor overwrites it
  and refuses the retry. The same bytes survive both, so keeping the entry is wrong in one, and dropping it in the other. Only the clients' record differs, and a restore does not read that.
- **What that argument leaves.** A restore could withhold the uncommitted tail, and a replay could apply it after the clients' records. That is right in both runs if a client has recorded the refusal, and no better otherwise.
  But the tail is Raft entries, with grants, credits and cuts that no replay can express, and the last confirmed writes of every restore from disks would lose their dates ([K6](k06-replay-is-not-exact.md)) and be missing until the replay. It was not built.
  Storing the commit index before each confirmation does not help either: in the first run it is the successor that stores it.
- **Failed attempt.** Dropping every uncommitted tail passes this bug's test. It also drops the last records of an ordinary restore from disks, since a disk stores an entry before it learns of its commit:
  `TestRestoreJoinsSalvagedDisksWithDifferentLostBlocks` then lacks one. That trades a rare wrong answer for a common loss.
- **Test.** `TestOverwrittenAttemptWhoseRetryWasRefusedHasNoEffect`, which is expected to fail.
