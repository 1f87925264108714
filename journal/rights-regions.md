# Rights regions and stored hints

## Problem

The default split parks 9% of a large balance in each other region. With only af cut off, a funded payroll of 20,000 salaries paid 18,200;
`TestPayrollInItsRightsRegionIsPaidDuringPartition` reproduces that number, and pays all with `rights_regions` of `us`. A hint was no
remedy: it travelled in three messages and lived in the leaders' memory.

## Where the setting lives

Both are postings. So replication, catch-up, backup and restore carry them without new code, and a net change carries them verbatim, like freezes.
The price is that hints count toward the 65,536 verbatim postings above which a backlog gets no net change.

| Option for the list of an opening | Cost | Verdict |
| --- | --- | --- |
| A wider row | 8 bytes for every account, and a second cache line with five regions | No |
| An index into a table of lists, in 8 spare bits of word 0 | None, but the audit's fast path compares that word whole | No |
| An array beside the rows | 4 bytes for every account of a chunk that has one list | No |
| A map | An estimated 50 bytes per account with a list, which an import may give to all | Only for later changes |
| **After the ID in `idChunks`, with a flag in the row** | 1 byte plus 1 per region, only for that account | Chosen |

A change is a last-writer-wins register by timestamp and origin. Freezes needed a set, since losing a concurrent one is dangerous; losing
a placement is not. Two cases needed more:

- A replay gets a new timestamp, and would undo a later change that another region made. So it stores the timestamp of its answer, at most the
  shard's clock, and the feed shows that as `time`.
- The completion of a reconstructed opening is a deposit, which a net change sums. Its regions follow as a change without an ID and with time 0.

## Hints

The first version dropped a hint when it expired. Its first test failed: a replay of the history revived an older concurrent hint, which
arrived after the newer one had expired. A partition would do the same to a cancellation. An expired hint now stays until the cut has passed it for every origin.

The state machine subtracts debits from a hint, or a new leader would claim the whole amount again. Regions differ in that count: a debit can arrive before a
concurrent hint, or inside a net change. I first ended a hint once it was spent, and thought the difference harmless. Seeds 2049, 2101 and 2199 of `086148a` then showed a
share outside the rights regions, for a hint that only its own region still listed. The opposite difference would have moved the amount in a circle at every scan.
Now a hint lasts until its deadline everywhere, the count only limits what others grant, and its region keeps up to the whole amount. Letting that region
post every hint would also have made the counts equal, but no region could then take a hint for one that is cut off.

A hint has no ID, so a retry posts it twice, and the audit's digest omits it. Cluster version 3 cannot store one. Keeping the old
mechanism for the hours of an upgrade would have doubled the code, so a hint gets a retryable error there.

## Moving the rights

A change and a credit in an unlisted region queue a review. That misses rights after a leader change, in a partition, behind a waiting debit, and
when the queue is full. So a leader also scans 256 rows per tick, and only on a shard that has ever had a placement. The scan acts only on what all
regions agree on: an unlisted share, or an unmet hint. Claims are rounded down, since a fractional one would never be met.

The simulator changes rights regions concurrently and sends hints under all faults, and in the rounds before a restore. It then requires that every region has the list that the feed
gives, and that no other region keeps a share.

## Cost

A dev cluster on 32 AMD EPYC cores ran `115e351` and the same commit with rights regions, token names, scopes and [retention](rights-bouncing.md), alternately, for 8 s each.
Neither workload has a placement. The medians differ by less than the runs do. `BenchmarkAccountMemory` gives 77.3 bytes per account with and without.

| `cpu_us_per_payment` | Before | After |
| --- | --- | --- |
| `peak`, 60,000/s, 500,000 accounts | 246, 238, 235, 233 | 237, 238, 237, 237 |
| `card`, 20,000/s, 200,000 accounts | 430, 406, 400, 404 | 407, 411, 407, 405 |
