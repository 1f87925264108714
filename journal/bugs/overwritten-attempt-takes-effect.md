# A restore can keep an attempt whose retry had another outcome (open without `--record`)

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
  Only a restore that reads the clients' records before its rebuild could be right in both runs.
- **Withholding, reconsidered.** A region is now [closed until its replay](../replay-only-while-closed.md), so a withheld tail could no longer lose its money to a new write. But the replay would still date each of its writes anew, and
  a client without a record would lose them unless the restore turned the tail into lines. That is more code than reading the records earlier, and was not built again.
- **Fix.** `restore --record` reads the files of the replay. Each rebuilt shard lists its writes after the last record that is known to be committed. If the record answers one of them only with another reason, confirmed or refused,
  the restore cuts the tail before it and rebuilds, as it does for a conflict between shards. The replay then brings back the real outcomes. Any other tail is kept, with its timestamps.
- **Rejected.** Comparing the timestamps too would also find an attempt whose retry had the same outcome. But a write that an earlier replay has applied has another timestamp than its answer, and keeping such an attempt changes no outcome.
- **Cost.** `restore` holds the records in memory, and rebuilds once more for each shard that they contradict.
- **Open.** Without the record nothing can tell, as above. The replay then lists a `conflict`, and `open` is refused unless the operator accepts it. The comparison has since been [extended](restore-keeps-overwritten-sweep.md) to timestamps and to unanswered attempts.
- **Tests.** `TestOverwrittenAttemptWhoseRetryHadAnotherOutcomeHasNoEffect`, whose case without a record is expected to fail, and `TestConfirmedWriteInAnUncommittedTailSurvivesUnchanged`. The variant `deposed_leader` of
  `TestRestoreFaultVariants` used to withhold that disk if one of its writes was refused, and no longer does.
