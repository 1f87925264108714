# Background work under one budget

## Problem

On a one-core machine, any work beside the payments delays them, and a machine near its CPU quota is frozen
([small-machines.md](small-machines.md)). Index flushes ran in one piece. Audits, statements and images took one step per tick,
whatever else was running.

## Measurement

`GOMAXPROCS=1 GOGC=20 taskset -c 30 go test ./internal/core/ledger -run - -bench BackgroundSteps -benchtime 1x -accounts 10000000`
applies 10 minutes' postings at 30,000/s without pauses, with a checkpoint per 5 s and an audit per minute. It records the thread's
CPU time for each step. Three runs each, alternately, on a heavily loaded AMD EPYC. Times are in ms.

| Step | Before: p99 | Before: longest | After: p99 | After: longest |
| --- | --- | --- | --- | --- |
| Index flush, merge, removal | 21, 22, 22 | 24, 24, 24 | 0.87, 0.85, 0.79 | 2.4, 3.2, 5.2 |
| Image write and removal, checkpoint sync | 0.46, 0.53, 0.43 | 22, 25, 17 | 0.58, 0.38, 0.37 | 1.7, 0.8, 1.3 |
| Audit | 1.9, 1.9, 2.0 | 3.9, 2.5, 2.9 | 1.0, 0.88, 1.0 | 3.0, 2.0, 1.7 |
| Image block (unchanged) | 0.40, 0.45, 0.52 | 1.0, 1.6, 1.7 | 0.42, 0.42, 0.44 | 1.4, 0.9, 1.8 |
| Fingerprint (unchanged) | 0.40, 0.43, 0.42 | 0.5, 0.5, 0.6 | 0.40, 0.40, 0.39 | 0.5, 0.4, 0.5 |
| History write (unchanged) | 0.63, 0.69, 0.58 | 1.4, 1.2, 4.0 | 0.62, 0.47, 0.48 | 1.2, 1.5, 1.0 |

The totals are small: all of it but the audits takes under 1% of a core, and applying the postings 1 to 2% (360 to 670 ns each).
So only the step lengths were changed. One audit rose from 0.37 to 0.39 s of CPU time to 0.44 to 0.55 s, in four times as many steps.

## Decisions

- **A flush streams.** The memtable's slots are addressed by the hash's highest bits, so they are nearly sorted. A flush reads them in
  order, in steps of 4,096 entries, and shares its code with merges. That removed the sort and its 3 MB of buffers, but saved no CPU
  time: the index took 1.3 to 1.5 s before and 1.4 to 1.6 s after.
- **A large file is truncated in steps of 2 MiB** before it is removed. The second row's longest step went with that change.
- **Tasks offer steps at each tick**, instead of queueing them, so a deposed leader or a deleted replica leaves nothing to cancel.
  The budget is in the deterministic core, and the simulator runs it.
- **A fixed share is not enough.** An import must not outrun the index, and an audit that takes 1.5 s of a slow core needs 30 s at 5%.
  So a task bypasses the budget while it is behind: an index build once half of the next one's input has arrived, an audit that would
  need over half of its timeout, a statement after a quarter of it.
- **Feed pages are not charged**, since a reader could then not keep up with the payments. A page examines 1,024 postings per shard,
  down from 4,096. Statement steps fell from 20,000 postings to 4,096. Neither was measured.

## Cost elsewhere

One region of three nodes with one shard, each pinned to a core that the generator and other programs also used.
`bench --workload bulk --accounts 3000000 --duration 15s`, alternately:

| | Before (two runs) | After |
| --- | --- | --- |
| Opening the accounts, s | 13.8, 16.4 | 18.5, 15.5, 15.9 |
| Payments/s | 115,000, 96,000 | 102,000, 115,000, 119,000 |
| CPU per payment, µs | 12.2, 13.4 | 11.2, 12.3, 11.6 |
| Audit at saturation, s | 5.3, 6.7 | 10.7, 10.8, 10.6; the load ended after 10 |

## The node did not pace its files

Nothing set `ledger.Options.IsPaced` outside tests, so a node wrote index runs, checkpoints and images outside the budget. A temporary
probe found it, by logging the process's CPU time for each part of a turn and each disk job above 2 ms. Three nodes, each pinned to a core of a shared and
overloaded machine, held one shard of 10 million accounts under `peak` at 15,000/s. One run each, of 240 s and 200 s, verification included:

| Per node | Unpaced | Paced |
| --- | --- | --- |
| Index jobs outside the budget above 5 ms | 35 to 43, the longest 45 to 71 ms; typically 12 to 21 ms every 8.7 s | 0 |
| Ticks above 5 ms | 0 or 1 | 0 or 1 |
| Opening the accounts, s | 42 | 64 |

All replicas fill a memtable at the same posting, so they stalled together and the quorum hid nothing. Paced steps need no staggering.
The machine's load differed between the runs, so neither the opening times nor `on_time_share` (0.92 and 0.96) can be attributed.

No fingerprint, image block, audit step or applied entry took 5 ms during the load. Turns of the leader above 5 ms remained: 29 in the paced run's
200 s, at no fixed period, and about 200 during the verification's batches of 20,000 reads. Their cause was not isolated. The probe charges a job that waits for the
disk with the other goroutines' time, so it says nothing about the scrub or the preparation of segments.

## Limits

The effect on `on_time_share`, and the time for which a step holds the disk, were not measured here. Outside the budget are replay, the
folding and summing of net changes, placement, the preparation of write-ahead log segments. Pages of history later got [their own budget](history-readers.md). History reads and
lookups of random or old IDs still block the event loop if their pages are not cached. A new time-ordered ID reads no run.

## The budgets at b49466a

| Budget | Work | Share of a node's time |
| --- | --- | --- |
| Background | Audits, the index, images, checkpoints, copies of replicas, the scrub | 20%, 5% on one core, and 40% while no postings but grants arrive. An index build that the inserts outrun, and an audit that would miss its deadline, exceed it. |
| History reads | Pages of entries, holds, refunds, statements and the feed; 256 can wait per shard | The same, at least 15% |
| Backfill | Sending and proposing it | 20%, 5% on one core, and idle CPU time |
| Recovery | Summing, sending and staging net changes; passing the waiting calls to a new leader | 50% |
