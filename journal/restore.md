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
