# Statements and the change feed

## Statements

An account's postings are chained in order of arrival. A statement is in timestamp order and needs the balance before
its first entry, on accounts with millions of entries, in bounded steps.

| Option | Result |
| --- | --- |
| Scan and sort for every page | Not built. One scan of 10 million entries takes 23.6 s at the pace that leaves room for payments. |
| Store the balance in each posting | Not built. A late merge changes the balance at every later timestamp, and backfilled postings arrive after their effect. |
| Store a summary per block in a further history log | Not built. It would remove the first scan, but adds a log to checkpoints and snapshot transfer, and work to every account for a read that few get. |
| Summaries of 256 postings (earliest, latest, sum), computed on demand and cached by the leader | Chosen. 32 bytes per block. A page of 100 at a random time of 10 million entries: p50 3.6 ms, p99 5.3 ms. The first statement takes one scan, again after a change of leader, and retries continue it. |

That scan took 23.9, 23.9 and 23.7 s, nearly all of it waiting: a step read 2,560 postings per 5 ms tick, whether they shared
blocks or took two file reads each. A step now has a budget of 20,000 postings in which a file read counts as 32, and the
scan takes 2.85, 2.82 and 2.84 s. In the same runs a later page's p50 rose from 2.0 to 2.2 ms to between 2.5 and 2.7. An account
whose entries are scattered was not measured.

The page token fixes the account's posting count. Otherwise a merge between two pages would change the running balance
without showing its entry.

## The feed

The shards' arrival logs already list each posting once, in an order that all replicas of a region share. So the cursor
is one position per shard, and the feed stores nothing. One log for the region would give a total order, but every
payment would pass through one Raft group.

The first cursor was a plain position. In the simulator's restore test a reader's position lay past the end of the
restored log; had the log grown back first, the reader would have skipped payments silently. A position now carries a
20-bit checksum of the posting before it.

The feed splits a page evenly between the shards. Asking each for a whole page would fill pages under skew, but would
describe up to one page per shard and discard all but one.
