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

## Restart and audit

A one-core node with 10 million accounts took 16.3 s to restart, and up to 13.6 s to audit under load. The figures here are from
one core of an idle 32-core machine, alternating; the one-core machines were not measured again.

`GOGC=15 go test ./internal/core/ledger -run - -bench 'Shard$' -benchtime 1x -accounts 10000000`

| Seconds | Before | After |
| --- | --- | --- |
| Load an image and replay 10 million postings, with a cold page cache | 9.8, 9.8, 8.4 | 4.4, 5.6, 4.3 |
| The steps of an audit, with a new posting per 32 accounts | 1.61, 1.34, 1.28 | 0.58, 0.52, 0.42 |

- **Replay** spent 30% of the restart's profile on one cache miss per posting. It now decodes 32 postings and loads their rows together.
- **The key index** took 25%. It grew many times, and each new page faulted twice, on a read and then on a write. It is now sized
  once, after the rows. Reading the files is a third of what remains.
- **The audit** followed each changed account's chain, by then out of memory, at two file reads per posting. It now scans each
  step's new arrivals and keeps a correction per account not yet visited. A step covers twice as many accounts, since the audit's
  duration is mostly its number of ticks. Under `bulk`, the slowest audit fell from 4.1, 4.1, 4.5 s to 2.3, 1.8, 2.3 s.

## Cost

A new replica replays the whole history, at about 0.4 µs a posting, and history is never deleted.
