# All balances at a time

## Problem

End-of-day balances took one `GetBalance` per account: nearly 5 hours for 40 million, all on the leaders. The target is 10 minutes beside the peak, on one-core machines whose leaders
have no time left, and whose followers are 30% busy. With four shards and a budget of 15%, that allows 9 µs of a follower's time per account.

## The balance

A replica has only the live balance. Under the peak, a shard applies about 30,000 postings per second after the cut-off.

| Option | Result |
| --- | --- |
| Follow each account's chain back to the cut-off | Not built. It needs no state, but each later posting costs two scattered file reads, or two fetches from the archive, and a hot account's page has no bound. |
| Keep an image at every midnight | Not built. It serves one time per day, and late postings of a partition change it afterwards. |
| Scan the later arrivals once per page | Not built. A thousand pages per shard would repeat the same scan. |
| Scan them once, into a correction per account | Chosen. 8 bytes per account, in chunks that are allocated at their first posting. Each page first adds the arrivals since the last, so the table may change freely. |

The corrections are a cache: a page token holds only a position, and another replica starts the scan again. A page ends at half of its timeout even if it is empty, so a scan of any
length survives the client's timeouts. A replica keeps four cut-offs. It never evicts one whose scan is in progress, since five readers would otherwise restart each other forever.

## The order

Accounts are listed by shard and key, which is the order of the table, so a page reads memory sequentially. An order by ID or hash would need a sort of 10 million rows per shard.
Both halves of a split keep the parent's keys. A token is therefore a stack of hash ranges, each with the key at which it continues, and a split divides the top one. A partition is just the
first range. With more partitions than shards, each hashes the IDs of its whole shard.

## Followers

The leader gets each request first, and answers with its position and a follower that has caught up. That follower serves the page once it has applied the position. So a page is as
current as one from the leader, and a dead follower is not asked again. A final page needs neither a quorum nor the credit barrier. The SDK sends these pages through a gateway, or else a node that leads no shard.

## Control totals

Totals that the command computes from its own rows cannot show a missing page. It compares them with the account count and the net inflows of an audit at the same time, which come from
the running totals and not from the rows. It writes its eight partitions to unnamed files and joins them afterwards, so the file is the same in every run, and appears only once it is checked.

## Measurements

[The performance page](../docs/performance.md#warehouse-reads) has the CPU times. On a shard of 10 million accounts that is read as two partitions, the pages take 2.1 s of a follower's time in the slowest run, or 14 s at a
budget of 15%. Each hour between the cut-off and the export adds about 110 million postings per shard, which is 22 s, or 145 s at that budget. The audit reads the same postings within the
background budget, which is 5% on one core. So it ends last, and the 10 minutes hold for an export that starts up to about an hour after its cut-off. These are extrapolations from one machine.

On three processes with 5 million accounts in one shard, three exports took 7.0, 6.2 and 5.4 s, and gave the same bytes. The leader's CPU time was 0.5 to 0.8 s, against 0.55 s in 6 idle seconds.

Beside `peak` from 200 gRPC clients per region, on 120 one-core machines, one export of 40,000,000 accounts took 57 s with its audit, a minute after its cut-off. The region's median generator had 0.91 to 0.95 on time in those
periods of 10 s but for one of 0.84, in which the other regions fell too, and 0.90 to 0.97 without a reader.

Eight partitions of the feed read the last 25 s of that load at 208,000 changes/s, in one run of 9 s. An attempt on a backlog of five minutes was ended after 70 s, which puts it under about 200,000/s. In three of its seven periods, the region
had 0.81 to 0.87 on time, and the next busiest 0.93 to 0.96. So such readers probably cost the payments more than 0.01.

## What failed

- The command first treated a page that was not final as an error, once its probe of the first shard was. Shards apply a cut some milliseconds apart, so it now repeats that page.
- No random seed of 40 noticed a provisional page without the credit barrier, since the checker's reference, the feed, lags by more than a credit does. A scripted run with a delayed credit does.
