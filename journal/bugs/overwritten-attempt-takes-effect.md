# A restore can keep an attempt whose retry had another outcome

- **Found by** the simulator, restoring from the disk of a deposed leader (1 of 60 seeds).
- **Symptom.** A deposed leader stored a debit that was never committed. Its successor refused the retry, and then both other disks of the group were lost. The restore keeps the debit, and the replay lists a `conflict`.
- **Cause.** The surviving disk is the same as in a run in which a follower stored the entry and the client got its confirmation.
- **Open.** The restore drops such entries if anything that survives contradicts them. Otherwise it cannot tell: dropping all of them would lose the last confirmed writes of every restore from disks, also for clients that keep no record. The replay does know, but a reversal could be unfunded, and the ID would have two outcomes in an append-only history.
- **Why no restore can be right.** Take two runs in which the leader stores the entry and is cut off. In one, a follower has stored it too, and the successor commits it and confirms the retry. In the other, the successor overwrites it
  and refuses the retry. The same bytes survive both, so keeping the entry is wrong in one, and dropping it in the other. Only the clients' record differs, and a restore does not read that.
  Storing the commit index before each confirmation does not help: in the first run it is the successor that stores it.
- **Why a replay comes too late.** A restored region's first cut passes the entry's timestamp before any replay can run, and every region's reads and statements up to a cut are final. Those have the entry or lack it, and so are wrong in one of the runs.
- **Failed attempt.** Dropping every uncommitted tail passes this bug's test. It also drops the last records of an ordinary restore from disks, since a disk stores an entry before it learns of its commit:
  `TestRestoreJoinsSalvagedDisksWithDifferentLostBlocks` then lacks one. That trades a rare wrong answer for a common loss.
- **Second failed attempt.** Withholding the tail until the replay is at best the same as dropping it and replaying a complete record, which was tried. This bug's test then passes. But after an ordinary loss of two disks, without any deposed leader,
  a confirmed withdrawal of 300 that had survived on the third left the balance at 1000 instead of 700 until the replay, and its retry had another timestamp for good. That trades a rare wrong answer for two common ones.
  Only a restore that reads the clients' records before its rebuild could be right in both runs. That is a new input, which helps only where a client has logged the refusal, and was not built.
- **Tests.** `TestConfirmedWriteInAnUncommittedTailSurvivesUnchanged` fails with either attempt. `TestOverwrittenAttemptWhoseRetryWasRefusedHasNoEffect` is expected to fail.
