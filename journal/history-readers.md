# Heavy readers of history

## Problem

A page of the feed or of entries, and a statement's first step, ran as soon as its round of the credit barrier passed. All waiting reads share a
round, so the pages of 64 readers ran in one turn of the leader.

## Decisions

- **A second `background.Budget`** with the same share, but at least 15%. In the first one, readers would slow the index and backfill, and a feed
  consumer on one core would have only a part of 5%. The 15% is an estimate, and was not measured on one core.
- **A read runs at once while the budget has time left**, so a lone reader waits for no tick. The others join one queue of 256 per shard, which replaces
  the limit of 64 statements.
- **No read bypasses the budget.** A late statement used to take four more steps per tick. Its block summaries are cached, so a retry continues it.
- **A queued page of entries is fixed to the postings at its barrier**, as a statement is. The live state could have a later debit without an earlier credit.
- **Not built: pages from followers.** Each page needs the leader's barrier first, and the router notices a silent follower only after 700 ms,
  which a feed consumer would pay on every page.

## Result

`scripts/bench-history.sh readers` on an otherwise idle 32-core AMD EPYC: one region, 1,000 deposits/s in an open loop for 4 s, the largest pages.
Three runs each, alternately.

| Readers | Deposit p99 before, ms | After | Thousand rows/s before | After |
| --- | --- | --- | --- | --- |
| None | 3.4, 4.0, 3.0 | 3.5, 3.6, 3.5 | | |
| 1 of the feed | 5.6, 6.0, 5.4 | 5.7, 6.0, 6.5 | 320, 319, 302 | 329, 312, 292 |
| 64 of the feed | 156, 134, 124 | 9.7, 8.6, 8.4 | 1,077, 1,225, 1,259 | 448, 450, 406 |
| 64 of statements | 40, 65, 33 | 8.1, 8.0, 8.5 | 993, 745, 953 | 516, 559, 491 |
| 64 of entries | 27, 36, 23 | 9.4, 8.4, 8.7 | 1,485, 1,297, 1,444 | 965, 1,077, 972 |

Encoding a page, and decoding it at the router, are not charged. A router that serves the readers of many shards has no limit of its own.

## Throttles that remain

Backfill has the budget and a window that its receiver grants. Summing and staging a net change keep their own rates: the 5 s of convergence wait
for them, so they would bypass a budget of 5% whenever they matter. The pacing of cuts and of resent calls after an election also remains. None was tried.

## A page of several steps

To bound a step, a page of the feed had been cut from 4,096 to 1,024 arrivals per shard. Each page also waits for a round of the credit barrier, so one
consumer got at most 1,024 arrivals per shard and round. In seed 4053 of `e018bb0`, with rounds of 100 ms, it could not read 220,000 in 30 s. A page now takes up to 16 steps.
