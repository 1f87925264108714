# Rebuilding an outvoted replica

## Problem

A replica whose fingerprint differed from both others raised an alarm, and kept leading until an operator stopped its node.

## A new Raft ID for one replica

An emptied replica must not vote under its old ID. Only the last option was built.

| Option | Consequence |
| --- | --- |
| Quarantine the disk, and take a new incarnation | Every group of the node loses a replica, so a second fault in any of them stops it. |
| Raise the join version in the configuration | Nodes would have to write configurations, concurrently with the operator. |
| Keep the ID and the log, and replace only the state | The log itself can be what diverged, as after [an early vote request](vote-before-sync.md). |
| Add a rebuild count from the node record to the ID | Peers cannot derive the ID, so the replica announces it every 250 ms. |

The count is per disk, not per replica, so that the ID still rises when a replica moves away and back. An announcement waits for the
sync: otherwise a power loss would return the node to an ID that the leader has removed.

The first design kept the old replica's files in place until its removal had committed. Renaming them is simpler, and also keeps the
history of a diverged leader, which may hold payments that it confirmed. Its Raft log is not kept.

## Who may outvote

Two replicas that agree are a majority, unless one is a copy of the other. If a disk is lost while the leader and the other follower
differ, its replacement gets the leader's snapshot, and the two would discard what may be the only good copy. So a fingerprint names its
sender's last snapshot, and has no vote if that is newer than the receiver's last agreement.

Both indexes are in memory only. The copy does vote after it restarts, or if it was made before the rotating window reached the
differing account. The outvoted history then survives in the renamed files.
