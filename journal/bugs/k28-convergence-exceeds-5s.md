# Convergence exceeds 5 s with many openings, or after the sender's election (in part open)

**Found** in the documents, and reproduced by a model that did not write the code. With 70,000 openings and 40 MB of deposits on a link of 40 Mbit/s, it took 9.5 s.
With the sender's leader killed during a net change on a link of 10 Mbit/s, it took 6 to 8 s. No balance was wrong.

**Cause.** One cut applies a net change's openings in one step, so a backlog with over 65,536 of them was replayed instead. A new leader's net change has another
range and ID than its predecessor's, so it is sent from its start.

**Mitigated: the openings.** The limit was that of a batch, far below what one step can take. It is now 262,144 [for all shards together](large-net-change-stalls-deposits.md), and at least 65,536 for each, which moves the miss and does not remove it. The reproduction takes 2.6 s. With 260,000 openings
and 200 Mbit/s it took 2.8 s, the net change was applied 165 ms after it was staged, and there was no election. A higher limit would risk one, since a cut may adopt a net change of every origin.

To remove the limit, either a cut must be applied over several turns, with no checkpoint, snapshot or read in between, or several net changes must follow each other. Then every shard must stage plain records up to
the highest floor of any shard, before it can take its next one. Neither was built. An opening takes about 60 bytes, so some number of them exceeds 5 s on any link.

**Open: the election.** The new leader already sends at once, without pacing. In a run of 6.1 s it had encoded its net change 0.1 s after its election, and the link then took 3.1 s for the 3.5 MB. So only resuming can help. That needs the same bytes from
every replica, but their sums are merged at different times, and end at different offsets. The leader would have to commit the range, and each replica merge its sums into one run, or the leader copy the encoded bytes
to a follower. Both add seconds of work on one core to every heal. Resuming only the openings would pass the reproduction and not help a backlog of payments, so it was not built.

**Cost.** The sums for a cut-off peer hold up to four times as many openings in memory, and the cut that applies them takes that much longer.

**Tests.** `TestBacklogWithManyOpeningsConvergesInTime` passes below the new limit. Above it, it is expected to fail, and so is `TestElectionOfTheSenderDuringANetChangeConvergesInTime`.
