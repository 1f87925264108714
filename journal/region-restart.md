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
