# A replica that installed snapshots forever

## Problem

At `e018bb0`, seed 3205 left a replica with a new disk as a learner for 30 s after the heal, so its group had two voters.
It installed 29 snapshots and never an entry.

A leader kept only the entries since its previous checkpoint. With `CheckpointBytes` at 9,070 it stored a checkpoint about every
70 ms, while the first transfers took 130 to 420 ms. The learner installed index 291 when the leader's log began at 293. Raft ignores
such an acknowledgement, and the leader sent another snapshot after `snapshotResendInterval`, with the same result.
The default of 8 MiB has the same loop if every transfer lasts for two checkpoints; that was not observed on real machines.

## Fix

From a follower's first snapshot on, the leader retains the entries that the follower lacks, until it reaches the leader's newest
checkpoint. The first index counts, not Raft's `PendingSnapshot`, since a running transfer ignores the repeated snapshots.

The retention ends above 64 MiB per group, so that a follower that failed cannot exhaust the leader's memory. A longer transfer is
followed by another, which fetches only the history written meanwhile.

Rejected without being built:

| Option | Reason |
| --- | --- |
| Retain entries for every lagging follower | Each stopped node would cost its leaders the full 64 MiB. |
| Send the next snapshot at once | It is as outdated at its install as the last one. |
| Postpone checkpoints during a transfer | The write-ahead log and the leader's recovery time would grow too. |

## Result

The fix alters the seed's trace before the heal, so it was also run for the learner's Raft ID alone. That log is identical through the first
install, and the learner becomes a voter 109 ms later, after one snapshot. The seed passes both ways.
`TestTransferThatSpansCheckpointsNeedsOneSnapshot` fails without the fix.

Seed 4053 of `e018bb0` reached the same loop once its feed [could end](history-readers.md#a-page-of-several-steps): a learner installed one snapshot per second
and no entry. With both changes applied to that commit, it passes.
