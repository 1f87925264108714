# Reading the history from a time

## Problem

An auditor closes a day with a trial balance that all regions agree on, and a consumer starts the feed at a date. Both need the
postings after a time. The arrival log is in timestamp order only roughly: after a partition, old postings arrive behind new ones.

## Finding the start

| Option | Result |
| --- | --- |
| Bisect the log for an own posting, whose timestamp bounds all earlier arrivals | Not built. It needs no state, but a region that takes no payments has no such posting, and that is where an auditor would read. |
| Bisect per origin | Not built. A probe scans the gap between an origin's postings, which for a rarely used region is most of the log. |
| Time keys in the ID index | Not built. The index is rebuilt from any checkpoint, and a key would depend on the maximum of all earlier timestamps. |
| Time marks: the arrival count and the shard's clock at a cut, kept in the checkpoint | Chosen. A payment does no work for them. |

Marks are thinned with age, so a reader examines at most a sixteenth more arrivals than follow its time. 200 million arrivals
leave 221 marks. They decide no outcome, so the fingerprint omits them, and replicas of two releases can share a group. History
from before the upgrade has none, and is read from its start.

After 60 s at 20,000 payments/s on one shard, a feed from second 5, 35 and 60 began with 1, 2 and 0 empty pages.

## The audit

Postings at or before one timestamp are consistent, since a credit keeps its debit's timestamp. The audit sums the live accounts as
before, so `balance_sum` still comes from the accounts, and undoes the later postings. It is final once every component of its cut
has passed the time.

- The balance digest would need a correction per account in memory. The history digest is a sum over postings, so only that is kept.
- A currency that was opened after the cut-off is known in some regions only, so totals of zero are omitted.
- A replica keeps the sums of its last 17 rewinds, and a retry continues them. So, unlike the sum of the accounts, a rewind never exceeds
  the background budget to meet a deadline.

On that shard, with a load average above 200 on 32 cores, one run each:

| Payments after the cut-off | First audit | Repeated |
| --- | --- | --- |
| 1,090,000 | 1.7 s | 0.4 s |
| 510,000 | 1.2 s | 0.1 s |

The time grows with the changes since the cut-off, so a busy ledger should audit soon after it. Totals in each mark would bound
the scan to the gap between two marks, an eighth as much, but would multiply the checkpoint's size by the number of currencies.

## Checks

The simulator computes each final audit from the feed, and compares a feed from a time with the filtered whole. Seed 5 catches a
`final` that is 1 s early, and a mark that ignores remote postings is caught too.

## Inside a summarized period

Each shard dates its summaries at the end of its own period. A cut-off inside one could hold half of a transfer, and was still called final.
The postings are gone, so the only right answer is an error.

| Source of the periods | Result |
| --- | --- |
| The timestamp of the last summary, which shards already kept | It would end all audits of earlier days. Used only for a summary that an earlier release received. |
| The configuration | Not built. It would need the same fallback, and grow with the shard count. |
| The last marker before each summary, noted as the stream arrives | Chosen. Every region derives the same bounds. |

After a restore, the simulator audits every region at three writes' original timestamps. It requires the error exactly inside the report's periods, and
otherwise balanced and equal audits. 60 of 60 seeds passed with `--faults restore`, with 29 cut-offs inside a period.
