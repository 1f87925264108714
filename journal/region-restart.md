# Restarting a whole region

## Problem

At `d17cc27`, 12 one-core nodes with 10 million accounts per shard were killed, and started with a cold page cache. Their shards confirmed again
after 11.3 to 13 s, against a target of 10 s. A node loaded its image and replayed its history before it did anything else. That took from 5.7 to 15.5 s,
and 13.3, 5.7 and 13.2 s for the three replicas of one shard. So a group waited for its second fastest replica. That one then mostly waited 1 s more, for witnesses that
were still loading.

## Loading in steps

A shard with more than 6 Mi accounts and postings to load does so in steps, as after a snapshot. Meanwhile its node answers witness queries, votes and
stores entries, so the fastest replica leads as soon as it has loaded, if its log is long enough. The node is not ready, and no proxy, until then.
A smaller shard still loads at once, since a step delays a commit by several milliseconds.

Three nodes held one shard of 10 million accounts in a file system in memory, on an overloaded machine. One had a core, and two shared another. Alternately:

| | At once | In steps |
| --- | --- | --- |
| From the start to the first deposit, s | 12.3, 14.4, 12.6 | 7.2, 7.6, 7.1 |
| The next four deposits, with the start of the CLI, ms | 45 to 188 | 102 to 192 |

The second column includes the changes below. With replicas of equal speed, only those and the wait for witnesses are saved. The one-core machines were not measured again.

The simulator's shards load in a few steps. It was therefore also run with every shard loading in steps of 200 accounts.

## The load itself

Opening a ledger with 10 million accounts and 3 million postings to replay took 4.8, 4.9 and 5.0 s before, and 4.7, 4.3 and 4.7 s after these two changes.

- **The key index** was meant to be sized once, but was sized for its own count of 0, and grew. Sizing it for the rows lowered the user time from 3.3 to 3.5 s to 2.9 to 3.1 s.
- **The image leaves the page cache** as it is read. In a virtual machine, the first touch of a page is probably what makes a cold read slow: one profile had 1.5 of 5.6 s in reads.
  Reading 340 MB alone took 0.13 to 0.64 s, and 0.11 to 0.14 s with the eviction. The three pairs above show no gain in system time.

`POSIX_FADV_WILLNEED` with the eviction (0.31 to 0.37 s) and direct reads of 4 MiB (0.31 to 0.51 s) were slower than the eviction alone, on a disk with 8 MiB of read-ahead.

## The stored payee table

After that, a restarted region confirmed within 7 to 17 s, but stayed late for two minutes. The aim is 0.96 on time within 30 s.
All runs below had real one-core processes on a machine with a load average of 20 to 300, so their times are noisy.

### What the minutes were made of

| Part | How it was isolated | Time |
| --- | --- | --- |
| Opening the storage, and the witnesses | Two regions with one shard of 10 million accounts at 10,000/s, so without a payee table. Each restarted node had a core and a cold page cache. | 0.8 to 1.1 s |
| The image, the key index and the replay | The same run | 4 s for two nodes; 8 s for the third, which slowed down once the shard had a leader |
| The other region's backlog, as a net change | The same run | 0.4 s |
| The waiting clients, and cold caches | The same run had 0.99 from the 7th second after the start. Its later dips were the generator's lag, and hit both regions. | 1 s |
| **Fetching the payee table** | The runs below | **All the rest** |

A node fetched 30 million entries at 250,000 per second, and meanwhile its leader asked other shards for most payees.

### Options

| Option | Result |
| --- | --- |
| Fetch faster | Not built. 30 million inserts take 7 s or more, and each follower would send 700 MB, on cores that must also serve the payments. |
| Store the received pages, and insert them at the start | Not built. It needs no new format, but has the same inserts, and the file grows with the length of the IDs. |
| Map the file | Not built. Each first lookup of a page would block the event loop on the disk. |
| **Store the buckets as they are in memory** | Below |

The file is written in steps of 256 KiB within the background budget, once it lacks a 32nd of the table. It is read on a disk thread while the image is decoded. It has the cursors from before
its first partition, so later entries are fetched again, and an insert now skips an entry that exists. It names the region's last restore, which reuses keys, and has the clock of its newest page.
A damaged or foreign file is ignored.

### Results

One region of 12 nodes and 40 million accounts, one run at 8,000/s with three nodes per core and a cold page cache. The file had 502 MB. The shards confirmed 15 to 17 s after the start. The 21st second had
0.97 on time, the 24th and 25th 0.95 and 0.90, and all later ones 0.97 or more. With a core each, three nodes had their shard and their table after 4.7 to 6.8 s, in two runs.

`scripts/bench-restart.sh` with 16 million accounts at 12,000/s, all 12 nodes and the generator on five cores, in this order. The kill came 10 s into the load, except in the last row.

| Code | Seconds from the kill to the first 5 s window with 0.96 on every shard | Payee lookups |
| --- | --- | --- |
| `e14079b0` | Over 60; the last window had 0.2 | 98,741 |
| Stored | 15 | 17,824 |
| `e14079b0` | 25 | 110,088 |
| Stored | 20 | 70,277 |
| Stored | 15 | 45,785 |
| Stored, and not during an import; killed 40 s into the load | 15 | **0** |

The lookups of the middle rows were a surprise. The last of them was run to find their cause: the files dated from the middle of the import, 20 s earlier, and had 6.7 to 11.6 of 12 million entries. A node
now writes no file while over about 4,000 accounts per second are opened. A restart during an import, or in the half minute after it, therefore still fetches.

### Not measured, or open

- The 60 separate machines. Their slowest load took 17 s, which leaves 13 s.
- Once a shard has a leader, its other replicas load at about a third of the speed, so that their steps do not delay commits. They are no proxies meanwhile.
- A node does not wait for its table before it campaigns. In these runs the table was ready at most 2.4 s after the election.
