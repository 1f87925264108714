# A restore from a deposed leader's disk pays a transfer twice

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** The only surviving disk of a shard ended with an attempt that a later leader had overwritten. The restore gave it a credit, and gave the retry's credit a second debit. The other regions skipped the new credit, so their balances summed to 700 against an inflow of 1,000.
- **Cause.** A salvage must apply entries that it does not know to be committed, since they may be confirmed. The rebuild took them all for committed, and appended a repair after a marker that covered it.
- **Fix.** A salvage records where its known commits end.
  - The rebuild reports a conflict if a cut covers a debit without its credit, or if a credit survives while its payer's shard has another outcome of that ID, a later decision or a later cut. The planner then drops the uncommitted records from the conflict on, and rebuilds. A conflict in committed records stops the restore. Looking only for the first kind misses a retry while cuts have stopped.
  - A deposed leader can also append a genuine cut without the writes that it covers. So the floor, and with it `complete_until`, is the last marker known to be committed.
  - An intact replica with a later Raft entry has every commit of an earlier one, which therefore no longer extends it.
  - A repair at or below a marker is an error. That check showed a second site: a credit to a remote account was posted after all cuts, if the cut with the opening had a later component than the transfer.
  - An overwritten attempt that nothing contradicts still takes effect once. Its client had no answer to it. If a lost retry was refused, the replay lists a `conflict`.
- **Cost.** One more rebuild per round of conflicts. `complete_until` can be one or two cuts earlier.
- **Test.** `TestRestoreFromADeposedLeaderDropsItsOverwrittenAttempt`, `TestStreamOfADeposedLeaderIsAConflict`, `TestReplicaWithALaterEntryEndsTheStreamOfADeposedLeader`, `TestCreditToARemoteAccountPrecedesTheCutThatCoversIt`.
