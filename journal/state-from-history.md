# State as a function of the history logs

## Problem

A shard needs checkpoints, snapshot transfer, reads at a past cut, a replication backlog, staging, and paging of entries.
Each payment is applied on 15 replicas, so one indexed write per leg (5.4 to 12 µs in Pebble with random keys) would take
200 to 360 µs of the 1,000 µs that 60 cores have per payment.

## Options

| Need | Usual mechanism | Cost | Chosen |
| --- | --- | --- | --- |
| Checkpoint | Write dirty accounts to a key-value store | A retail account is dirtied about once per checkpoint, so one random write per posting | Sync the logs and store their lengths. An account image, written in steps, bounds the replay. |
| Snapshot transfer | Ship a consistent copy of all files | Copy-on-write, and a restart from zero after any failure | Fetch the missing suffix of each log, then replay it with the recovery code |
| Read at a cut | Undo records per recent cut | Memory, trimming, and loss at failover | Walk the account's chain back to a floor that the first round of the read returns |
| Backlog and staging | Separate queues | Each posting written three times | Offsets into the stream log |

These were compared by reasoning. [History storage](history-storage.md) has the measured comparison with Pebble.

## Details that took thought

- **The image is fuzzy.** Each row holds the index of its newest arrival, so replay skips what the copy already has. No
  account is frozen or tracked as dirty.
- **A log's file may be longer than the log.** The first design froze a replica during a transfer. If the leader then died
  and its successor had applied less, the frozen replica could neither finish nor vote it forward. Since all replicas write
  the same bytes, fetching ahead is harmless: a later append of those bytes only moves the length.
- **A transfer keeps its first snapshot.** Following each newer one might never finish under load.
- **The partial last block of a log lives in the checkpoint,** so nothing is overwritten in place and a torn write cannot
  damage synced data.

## Cost

A new replica replays the whole history, at about 0.4 µs a posting, and history is never deleted.
