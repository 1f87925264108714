# Transfers to a shard without a leader were debited but never confirmed

**Found by** a model that did not write the code, killing two of five nodes. One had led the payer's shard, and every later transfer to the failed shard timed out.

**Cause.** A new leader did not know which accounts the payee's shard was watching, so it treated all as watched until a round arrived. A shard without a leader sends none.

**Fix.** From cluster version 5, a source commits a round's list before it answers, if the list has a new account. The next leader starts from the stored list. An
account stays in it for up to 2 s after its watch, so one that is read continuously causes few commands.

The first version stored the whole list with each new account, which tripled the disk writes at 4,000 refusals/s in a partition. It now stores only the new
ones, and the whole list at most once a second. In `TestSourceStoresOnlyTheNewKeysOfALongWatchList`, the replicas apply 128 bytes per waiting debit instead of 1,340.

**Not built.** A lease on watches would make linearizability depend on a timer.

**Cost.** A new command and a field of the checkpoint. The first round that lists an account waits for a commit at every source, which a refusal for lack of
funds and a watched read then do too. Transfers to the accounts in the stored list at the failure still wait.

**Tests.** `TestNewLeaderConfirmsTransfersToAShardWithoutALeader`, `TestNewLeaderInheritsTheWatchesOfAnotherShard` and the scenario `credit/testdata/source_stored_list`.
The other `source_*` scenarios run at version 4, whose rule they describe.
