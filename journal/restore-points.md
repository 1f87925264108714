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
accounts never left its first interval.

## A restore point above the floor

The repair needs every posting after the last cut that all shards have. Using only restore points below that cut would fail in the
likeliest case: a region is cut off, and lost later. So a restore point may be ahead of the peers, and then saves writes that they lack. The
restore scans its stream from the last segment that was sealed before that cut.

A sweep found a restore that failed on a damaged segment, which the lost replicas had not repaired yet. The restore now rebuilds it
from its parity, in memory. With two damaged objects in a parity group it fails before the fence, and the operator passes `--full-history`.

## One machine

The issue asks for a rebuild on each shard's own nodes. That is not built. The repair reads and posts across shards: a credit's currency,
a refund's original, a lost opening, the cuts that one shard has and another lacks. On the nodes it would be a protocol with its own
failures, between processes that must not serve yet. Shards are rebuilt in parallel in one process instead, which needs the
region's accounts in one machine's memory. The repair's code did not change, so the simulator's checks of replays cover both paths.

## While a further region is down

It is not safe to leave it out. Say `us` grants 100 to `sa`, the record reaches only `sa`, and `sa` spends it. A restore of `us` without `sa` has
the 100 again, and writes other records at that offset. Nothing that survives can exclude this: a salvaged replica may lack committed
entries, and acknowledgements are lower bounds. What is safe is to restore the unreachable region too. That fences it, and loses only what
reached no other region or store. The restored regions start independently.

## Salvage

A disk lacks its deleted history. `salvage` copies each stream from the end of the newest restore point, through the store if that is deleted.
Without the store it copies the local part, which the peers' copies reach, since a segment is deleted only after a peer has it. If nothing
reaches it, `restore` fails instead of ending the stream early.

## What still grows with the history

- The filter is rebuilt from the segments' keys, and the catalog is read whole.
- A summarized period needs a scan of the shard's streams for openings, and of the region's for feed corrections.
- A restore of all regions can use only the restore points that its backup's cut covers.

## Results

[performance.md](../docs/performance.md#recovery) has the times. With ten times the history, the medians of a restart, a replaced disk and
a restore were 1.0, 1.2 and 0.9 times as long. Those histories are small, so the filter's rebuild hardly shows. An earlier pair of runs, at a load
average above 120 and beside an import of 10 million accounts, restored in 2.6 and 19.8 s. That was not traced.

With 10 million accounts the command took about 25 s, and the region 45 s more to become healthy, although a restart takes 6 s. That was
not traced either. The earlier restore was not timed at these sizes, nor were the gains of the pipelined fetch and of parallel shards by themselves.

In 400 seeds with the faults `archive`, `restore`, `kill`, `power_loss`, `partition` and `catch_up`, 162 shards started from a restore point.
Four seeds failed: one without an archive in the replay of a hold, and three on the placement of rights. Leaving out the scan above the
floor fails 1 of 30 seeds, and is a planted bug.
