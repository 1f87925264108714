# Backup and restore

## Problem

A lost region must come back without reusing a stream offset that a peer holds, and without reviving rights. The peers
hold a prefix of each of its shards' streams, but those end at different times, so the last transfers survive in halves.

## What a backup is

Copying disks would tie a backup to one node's placement and need a checkpoint of all shards at one cut. Instead a backup
is the streams only. A region's own stream lists its postings and cuts in the order applied, so replaying it over the
other streams reproduces the shard, and the running hash checks both the copy and the replay. Peers, backups and
salvaged disks then all yield the same thing, a stream prefix, and restoring is taking the longest. Incremental backup
is appending.

## The halves

| Option | Outcome |
| --- | --- |
| Truncate to the last cut that all shards have, and make peers drop the rest | Rejected: history logs are append-only and equal on all replicas, which snapshot transfer relies on. |
| Append a record that voids the rest | Rejected. A peer adopts the oldest of its shards' last markers, so a new marker on one shard can expose an old one on another whose void has not arrived. It also undoes withdrawals that survive, and when one shard has been down for minutes it discards all that the others confirmed meanwhile. |
| Append the missing half, with the original timestamp | Chosen. Peers need no new record type, and every surviving cut holds both halves. |

The choice has a cost. A regenerated debit may lack its funding, which is then posted as a reported deposit; the payee
may already have spent the money, so there is no way to keep conservation without either that or a cascade of voids. An
account whose opening is lost gets a suspense account. In 10 simulated losses of a region, with its nodes cut off up to
80 ms apart, the repairs were 184 credits, 104 debits and 1 funding deposit. One on real processes needed 6 credits and
2 debits.

Suspense accounts and funding deposits made repeated writes pay twice, and were [replaced](restore-repeats.md).

When every region is lost no peer holds an offset, so the streams are trimmed to the backup's cut, and need no repair.
Records before the first uncovered one keep their offsets, since holds refer to them.

## One shard

Forcing a new Raft membership on the survivor would be quicker than restoring the region. But the survivor may lack a
debit whose credit another shard has, or records that peers have, so it needs the same repair, and credit cursors that
agree with every other shard. One offline procedure serves both cases; the price is that the region stops meanwhile.
Salvage applies the survivor's whole Raft log, since only the lost leader may have known that its end was committed.

## Fencing

The configuration records the restore. Envelopes from the region with an older version are dropped, and so are its region
messages that a peer forwards. Restored disks start at incarnations and terms above all earlier ones, so witnesses and
links need no reset. A fetch waits for records that the peer's leader has proposed but not committed.

## Results

A dev cluster of 5 regions with 200,000 accounts and 774,946 payments, on 32 cores at a load average of 100; one run each:

| Step | Time |
| --- | --- |
| Backup of 100 MB during `peak` at 20,000/s | 12.4 s |
| The same without load | 4.8 s |
| Restore of one region from its peers | 8.1 s, of which 5.0 s CPU |
| Until the region is healthy | 1.3 s |

The audit digest was the same before and after, in all regions. Nothing was measured at larger sizes.

## The report and the limits at b49466a

`regions` has an entry for each restored region. `warnings` names each copy of a stream that diverged from the one used.

`complete_until` is the time up to which every write of the region is in effect, and `shards_complete_until` the same for
each shard. The shards' streams end at different times, so some of the last payments survive in part. `repairs` lists
what was posted for them, each with a unique `id`:

| Kind | Posted | To do besides the replay |
| --- | --- | --- |
| `credit` | The credit of a surviving debit | Nothing |
| `debit` | The transfer, capture or refund of surviving credits. A capture with `payees`, with an excess or of an adjusted hold takes them from the available balance, and its replay from the hold. | Nothing |
| `opening` | An account that a surviving payment names, without its opening balance | Nothing |
| `hold` | The captured part of a lost hold | Nothing |
| `advance` | A deposit under the repair's `id`, because the funding of such a debit is lost. The ledger withdraws it again, as `REGION.restore-repayment-N`, once the account has money in the region. | Nothing |
| `void` | A void of the hold `payment_id`, whose payee's opening is lost, or which was open when a summarized period began | Nothing, if the record has the hold |
| `release` | The held amount of all holds of the account that a summarized period includes or changed | Nothing, if the record has the holds |

- The whole region is down during a restore, also if only one shard lost its disks, and takes no writes until it is opened.
- `replay` holds its files in memory. It replays the debits of one account one at a time, each in a commit of its own. Writes of
  different regions that depend on each other take a call each.
- `restore` runs on one machine, with a core per shard. It needs memory for the region's accounts, and disk space for four copies of what a
  replica of each shard keeps. Without restore points, it needs five copies of all history.
- A restore of all regions uses only restore points that precede the backup. A summarized period makes a restore read all history.
- Summaries are padded to the size of the lost records, so their backfill takes as long. `restore` fails if they do not fit, which takes a
  [contrived gap](summaries.md#fitting) of IDs with one or two characters after the prefix.
- Several regions can be restored together. That fails if one had applied postings of another that survive nowhere.
- After a restore of all regions, one that has not yet reached a majority continues its dates from the backup's.
- A region can be restored 63 times.
