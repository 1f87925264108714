# Open holds in memory

## Problem

Memory had only a hold's deadline and stream offset. To expire it, the leader and every replica read the hold from the history and looked up its last follow-up.
With an archive that could need the object store. Four fixes had made that safe: a cache of postings with a scan, a second search for due holds, waits of reads and debits
for delayed expiries, and four wire fields that made other regions wait too. Two known issues remained, and a mass expiry paid a file read per hold.

## Options

| Option | Result |
| --- | --- |
| Keep the archive's cache of hold postings for all holds | Not built. Two maps and whole records with their metadata take 200 bytes or more per hold, and the expiry would still carry them in its entry. |
| The leader puts the expiry's content into the entry | Not built. Followers would need no migration, but a replica must still notice a capture in flight, and any replica may lead. |
| Each element of the tree has what its expiry posts | Chosen. The account, the name and the next `Progress` are about 40 bytes in a slab. Every follow-up already stores the whole state that it leaves, so the tree stays an idempotent function of the history. |

From cluster version 6, one command lists due holds by deadline and offset, and applying it reads only memory. It posts the same bytes as the old command, which stays for version 5 and for
old entries. The cache of postings stays too, since captures find their hold by name.

## Migration

Images below version 6 keep their format, because a node of the last release may receive one. A replica that loads such an image reads each hold once from the history, in the background. At version 6
it applies no entry until it has all of them, and then writes a new image. That needs the store only for a hold that the cache lacks: one that d572b19 deleted and no replica has read since, or that a replay reopened
before version 5. If the store is down then, the replica waits with an alarm. Answering meanwhile would have kept all the deleted waits alive for that one moment.

Between the upgrade of a node and `cluster upgrade`, such a hold stays open while the store is down, and nothing waits for it any more.

Replicas that migrate and replicas that replay must agree. `verifyHoldStates` compares the two sources in every simulator run, and the planted bug `expire_with_stale_hold_state` is caught. The same comparison
before every entry found no difference in the tests of the ledger, restore and replay, and in 60 seeds with restores.

## Mass expiry

With 2.1 million holds due at one instant, 74d0812 confirmed 0.17 of the other payments on time for 12 s. Each leader proposed 512 expiries per tick, and every replica of every region applies each.

A leader now pays for its expiries from the budget of backfill, at the cost of all replicas, since all leaders may expire holds at once. Holds that are added earn their own expiry, so a steady load never falls behind. Late commits
raise the price up to eightfold. After 2 s without a write from any region, the budget does not apply. A capture or adjustment expires its own hold, so it is refused on time.

`BenchmarkMassExpiry`, three shards, with an archive. Each row is one run, on a machine with a load average of 60 to 250. "Before" was 0.995 or more, except where given.

| Cluster | Build | Holds | On time meanwhile | Expiries/s |
| --- | --- | --- | --- | --- |
| One region, one core per node, 8,000 transfers/s | Budget, states in strings | 0.7 million | 0.871 | 51,000 |
| The same, 5,000 transfers/s | States in a slab | 1 million | 0.987 | 49,000 |
| | Retained postings in a slab too | 1 million | 0.998 | 69,000 |
| | With the price of late commits | 2.1 million | 0.999 | 30,000 |
| The same, idle | The same | 2.1 million | | 146,000 |
| Three regions, three nodes per core, 2,000 transfers/s each | 74d0812 | 2.1 million | 0.05 to 0.12 | 50,000 |
| | Budget without idle time, states in strings | 2.1 million | 0.76 to 0.77 | 24,000 |
| | Budget, slabs | 0.6 million | 0.83 to 0.86 | 89,000 |
| | The same without idle time | 0.6 million | 0.91 to 0.93 | 9,100 |
| | With the price of late commits | 0.6 million | 0.986 to 0.991 | 19,000 |
| | The same; 0.965 to 0.988 before | 2.1 million | 0.85 to 0.87 | 11,000 |
| | The same, all holds in one region | 2.1 million | 0.87 to 0.88 | 6,300 |
| The same, idle | 74d0812 | 2.1 million | | 60,000 |
| | Budget, states in strings | 2.1 million | | 76,000 |

One replica applies an expiry in 1.2 µs (`BenchmarkExpireHolds`); the first design took [2.2 to 3.2](holds-and-refunds.md), on another day.

**Wrong guesses.** The first build kept each state in a Go string. A node collects garbage after each 10% of growth, because its state has no pointers, so a million of them stalled payments for up to 120 ms per collection. The archive's cache of
hold postings had the same defect, and no pacing could hide it. The budget's idle time also fails where nodes share a core, since each sees only its own use of it. That led to the price of late commits.

**Not reached.** The target of 0.01 holds with a core per node, but only one region could be measured that way, on four cores. With three nodes per core and 2.1 million holds it is missed in all regions. The rate of expiry is not the cause:
6,300/s cost as much as 11,000/s, and the late payments come in bursts. Neither is the machine: the same cluster without holds had 0.9998 for two minutes. A profile during one such run shows the upload of an archive segment at a tenth
of a follower's CPU time, and expiry at under a tenth of a leader's. So the archive's work on the new history is the likely cause, which was not confirmed.

## Overdue holds ahead of the queue

With pacing alone, an overdue hold kept its funds until its turn, for up to 330 s instead of 42 s. A debit that needed them was refused, finally.

| Option | Result |
| --- | --- |
| No refusal while any hold of the shard is overdue | Not built. Every refusal of an account with a hold would time out for minutes. |
| The barrier names the accounts of all waiting debits, and its answer waits for their expiries | Not built. It costs bytes without a backlog, and one account with many holds would delay all refusals of the shard. |
| The barrier's answer has the oldest overdue deadline, and only then does a debit ask for its account | Chosen. Without a backlog it adds no message. With one, a true refusal of an account with holds in that region takes three round trips instead of one. |

A second tree orders the open holds by account, at 24 bytes each plus the free room of its nodes. A debit expires 64 of them per commit until it is covered, so an account with a million
overdue holds does not undo the pacing for a small debit. A read expires one such batch. In another region it does not wait, since that would add a round trip to every read of an account with holds. It learns
of the backlog from the link status. Once the holds are gone, the debit discards its barrier and its bound, which may both be older than the expiries.

The query needs cluster version 6. So version 5 no longer paces, and expires as 74d0812 did.

`TestOverdueHoldsBehindABacklogKeepNoFunds` had three false refusals and two stale reads before.

The index adds 36 to 51 bytes per hold, of 152 to 168 in all (a million holds with names of 22 bytes, on a million and on 256 accounts).

`BenchmarkMassExpiry` again, with 2.1 million holds in three regions of three nodes per core. The runs are in their order, and shared the disk with the machine's other load.

| Build | Load average at the start | On time before | Meanwhile | Expiries/s |
| --- | --- | --- | --- | --- |
| With the index and an archive | 427 | 1.000 | 0.51 | 10,500 |
| Without an archive | 379 | 1.000 | 0.92 | 14,800 |
| Without the index | 317 | 0.70 to 0.76 | 0.95 to 0.96 | 11,600 |
| As the first | 174 | 0.999 | 0.95 to 0.96 | 12,500 |

Two runs of one build differ more than the builds do, and the three regions of a run agree within 0.01 meanwhile. That points to what they share, the disk or the generator's core. The archive is not the
only cause, since the target is missed without it too. Several regions with a core per node are still unmeasured.

## The rules in full

A region keeps its open holds in memory, in the order of their deadlines and with all that an expiry posts. So an expiry reads neither a file nor the archive.
Expiry is paced, so an index by account lets a debit or a read expire that account's overdue holds first. A barrier's answer says whether its region has overdue holds.
If the account has a held amount there, the debit asks for their expiry, and passes a new barrier before it can be refused.
