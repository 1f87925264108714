# Replication on a slow link

## Problem

At `99caaee`, with 16 Mbit/s, 4 shards and a backlog of 31 MB, 327 MB had been sent after 139 s, and the lag was 87 s and growing.
The simulator had no bandwidth limit, so no seed could show it. It now has one (`slow_link`), and
`TestBacklogCrossesASlowLinkOnce` reproduces the collapse with 64 KiB/s and 929 kB.

There were two causes. A sender took 1 s without an acknowledgement for loss, and resent its window into the queue that had caused the
silence. And the window of backfill was fixed, so four shards put 3 MiB ahead of the live batches on a connection that keeps its order.
The first cause also hit plain records, net changes and credits.

## Options

| Option | Result |
| --- | --- |
| A timeout from the measured round trip, with back-off | Not built. The first window after a heal has no measurement, and one spurious timeout still resends everything. |
| A third connection for backfill | Not built. TCP would share the link equally, not give live traffic priority, and it adds sockets per pair of nodes. |
| Resend only on a reported gap; a timeout sends two small probes (kept) | The transport keeps order, so a gap is proof of loss, and a queue makes none. |
| A window per link from the one-way queue delay (kept) | Statuses travel on the live connection, which gives the base delay without synchronised clocks. The receiver [now runs it](backfill-pacing.md#a-window-that-the-receiver-grants). |

Each batch carries the number of its pass, and a gap names it. Before, a gap was ignored for a third of a second after a rewind, which is
too short when the old pass is still queued. That timer and the assumed minimum rate of net changes are gone.

A receiver also dropped a net change after 5 s without a batch, which a queue shared with other shards can cause. The sender's status now lists
the net changes that it is sending, and the 5 s count from the last such status. Net changes are not under the window: nothing
live can be applied before them, and a slow start would cost round trips of the 5 s convergence.

## Measurement

Simulated, so the same on any machine. Stream bytes from `us` to `eu`, for a backlog of 929 kB:

| Backlog travels | `99caaee` | Now |
| --- | --- | --- |
| As backfill | 4,608 kB after 5 s, and nothing live had arrived | 924 kB in all; the lag stays under 4 s |
| As plain records | 9,516 kB after 25 s, and nothing live had arrived | 936 kB in all |

On a dev cluster of two regions, with 4 shards, 80 ms and 16 Mbit/s, one run on a busy machine: for a backlog of 30.9 MB, the nodes sent 33.3 MB
between the regions in the whole run. Balances agreed 0.42 s after the heal, and the history after 22.6 s. The link alone needs 15.5 s.
