# Restoring from an image

## Problem

`restore` fetched every stream from its start, 128 KiB per round trip, and replayed one shard after another at about 14 MB/s. Its time and
its disk space grew with the history, and the restored nodes replayed all of it again at their start, since they got no image.

## Where the image comes from

| Option | Outcome |
| --- | --- |
| Adopt a peer's image and segments | Rejected on reading the code: a peer's indexes omit this region's plain payments, so exactly-once would need a pass over all history. Its links also follow its own order of arrival. |
| `backup` fetches an image | Rejected: a restore from the other regions, which needs no backup, would stay slow. |
| An image in every segment | Rejected: segments are never deleted, and an image of 10 million accounts is as large as six. |
| Followers replace a **restore point** in the region's store | Chosen. |

A restore point is a Raft snapshot's state, the image, and the log suffixes that no uploaded segment has. `restore` adopts it with the
code of a new replica. It needs no command, message or replicated state: the three replicas take turns by the history's size, each in a slot
of its own, and the leader skips its turn. The interval exceeds two images, so uploads add up to about a third to the store's traffic.

A slot is overwritten in place. A page's checksum includes the upload ID, so a restore finds a torn slot by reading it, and takes an older
one, or none. The header names the region's last restore, since a filler has the same running hash as the records that it replaces.

The first version started an upload only while fewer than three segments waited, to pause during an outage. With the simulator's tiny
segments it then never started. It now waits 30 s after a failure. It also counted the interval in arrivals, and a test that only opens
accounts never left its first interval. Later it [had to wait for the segments](archive.md#on-one-core-machines) after all, by their size instead of their count.

## A restore point above the floor

The repair needs every posting after the last cut that all shards have. Using only restore points below that cut would fail in the
likeliest case: a region is cut off, and lost later. So a restore point may be ahead of the peers, and then saves writes that they lack. The
restore scans its stream from the last segment that was sealed before that cut.

A sweep found a restore that failed on a damaged segment, which the lost replicas had not repaired yet. The restore now rebuilds it
from its parity, in memory. With two damaged objects in a parity group it fails before the fence, and the operator passes `--full-history`.

## On the nodes

The first version rebuilt all shards in one process, which needs a region's accounts in one machine's memory. The obstacle was the repair: it
read and posted across shards, for a credit's currency, a refund's original, a lost opening, and the cuts that one shard has and another lacks.

| Option | Outcome |
| --- | --- |
| A plan file with positions and repairs, from which each node builds its disk | Rejected on reading the code. A record has its account's key, and its other half needs the ID. So the planner would load every account table, and fetch every stream's recent part. |
| The nodes exchange messages through the object store | Rejected. A cluster may have no store or have lost it, and a witness has no key. |
| Each of a shard's three replicas builds it | Rejected. That triples the reads across regions, and the three would have to agree on every stream's end. |
| One replica builds a shard, and the others copy its files | Chosen. |

The repair is now six rounds, in each of which every shard sends one message to every shard. The messages go directly between the nodes: if one
shard was down for minutes, they list all transfers of those minutes. A **planner** holds only the end of each stream, decides the floor and the fence, and
starts each step on all builders. One machine is one builder with all shards, so the simulator runs the same planner and rounds.

One behaviour changed. A lost cut that covered a remote opening used to be replaced at once, on all shards. Now each shard stops at the first payment
that needs one, and a single new cut covers all of them. Such a payment follows every surviving cut, since its cut would otherwise have survived.

Calls are gobs over HTTPS on the peer port, which a witness has too, and whose use proves that the node is stopped. Both ends must run the same
release, so the messages need no schema. Only the last step changes a node, so a failed restore is repeated instead of resumed.

The regions of one restore must get the same bytes, and a replacement hides a difference from the running hash. So one node gathers a shard for all of
them, and builds them in turn. A restore of five regions therefore takes five times as long, and copies files between regions.

A dev cluster with 12 nodes and 8 shards per region lost `us` under `card` at 3,000/s, and eight of its disks. The first restore failed, since one worker was
killed during the replay. The second took 2.8 s and posted 583 credits and 46 debits, and both regions then had the same audit.

## While a further region is down

It is not safe to leave it out. Say `us` grants 100 to `sa`, the record reaches only `sa`, and `sa` spends it. A restore of `us` without `sa` has
the 100 again, and writes other records at that offset. Nothing that survives can exclude this: a salvaged replica may lack committed
entries, acknowledgements are lower bounds, and a region that seems down may only be cut off from the others.

| Option | Outcome |
| --- | --- |
| Restore both at once | Safe, and the first version. But it needs the store of `sa`, and a machine for its accounts. |
| Keep `sa` out until it returns, and readmit it if it has no lost record | Not built. It would usually save the restore of `sa`, but the links would need a third state, in which `sa` neither relays nor is adopted although it knows the new configuration. If the check fails, it ends as the next option. |
| `--fence sa`: fence it now, and restore it once its hosts are back | Chosen. It loses, until the replay, what reached no other region. |

That takes three rules:

- A surviving marker of `sa` must not cover a lost posting of `us`, since the peers would apply what follows it. The planner checks that before the fence.
- The old disks of `sa` continue its stream validly, since nobody has written there, but their records may have spent the lost grant. The configuration
  records the fence, and `salvage` and `restore` refuse what precedes it.
- The second restore needs the restore points from before the fence, and a restore used to invalidate them all. It now records a timestamp below which it kept
  every record, and a restore point with no later record stays valid. That also serves a restore that is repeated after its fence. After a replacement, none stays valid.

## Salvage

A disk lacks its deleted history. `salvage` copies each stream from the end of the newest restore point, through the store if that is deleted.
Without the store it copies the local part, which the peers' copies reach, since a segment is deleted only after a peer has it. If nothing
reaches it, `restore` fails instead of ending the stream early.

## What still grows with the history

- The filter is rebuilt from the segments' keys, and the catalog is read whole. Putting the filter into the restore point was rejected without a measurement: the interval
  would have to grow with it, and so would the history to replay.
- A summarized period needs a scan of the shard's streams for openings, and of the region's for feed corrections.
- A restore of all regions can use only the restore points that its backup's cut covers.

## Results

[performance.md](../docs/performance.md#recovery) has the times. The first runs had 100,000 accounts, and histories so small that they showed neither of these:

- With 10 million accounts, a region needed 33 to 45 s after the command to become healthy, although a restart takes 5 s. The restore had never synced the image that
  it adopted, so its last 52 KiB were missing. Each node discarded it as damaged, and replayed the whole archive. No test noticed, since that repair gives the right answers.
  With the sync, it takes 7 s, and the whole restore 46 s instead of 70 (one run each).
- With a million accounts, ten times the history took 9.4, 9.7 and 6.9 s instead of 5.0, 4.9 and 8.1, at load averages of 30 to 190. Rebuilding a filter of 23 MiB took 1.6 to 1.7 s of
  CPU time, and one of 3 MiB 0.2 s. The longer history also had about 25 MiB to replay after its restore point.

The restore now gives the filter a memtable of 2 million keys. Two clusters were then restored alternately, at a load average of 15 to 35, with little to replay:

| Seconds | 1 million payments | 13.8 million |
| --- | --- | --- |
| Before | 3.8, 3.3, 3.1, 3.4 | 5.3, 6.2, 6.9, 4.8 |
| After | 2.7, 3.3, 3.1, 3.0 | 4.4, 4.2, 4.5, 4.1 |

The script's comparison of audits selected fields that do not exist, so it checked nothing in the earlier runs. After those eight restores each, both clusters had the
same digest in both regions.

In 400 seeds with the faults `archive`, `restore`, `kill`, `power_loss`, `partition` and `catch_up`, 162 shards started from a restore point.
Four seeds failed: one without an archive in the replay of a hold, and three on the placement of rights. Leaving out the scan above the
floor fails 1 of 30 seeds, and is a planted bug.
