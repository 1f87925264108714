# Membership changes

## Problem

Placement was a pure function of the node list, so adding a node would have reassigned most replicas with no data
behind them. A Raft ID was (node, disk incarnation), which is unique only while a node never deletes a replica.

## Where the placement lives

| Option | Outcome |
| --- | --- |
| In the region's coordinator group | Not built. Tokens, addresses and certificates are cluster-wide and must change during a partition too, so a second mechanism would be needed anyway, and the coordinator would have to move itself. |
| In the file, pushed to every node by the command | Not built. It misses witnesses, which have no API, and nodes that are down, which would keep a revoked token. |
| In the file, versioned, and spread by the nodes' envelopes | Chosen. One varint per envelope; the newer side of an exchange sends the file. It runs in the deterministic core, so the simulator covers it. |

There is no consensus on the file. The command sends each change to the first node that answers, which takes only the
very next version. Two operators on both sides of a partition can still create two files of one version; the commands
report that. Raft's safety does not depend on the file: it is only the target of single-step changes.

## Deleting a replica

Deleting on the leader's word needs no second configuration version, but then a move that is redirected back to its
source cannot know whether the old replica still exists. So a move takes two versions: the first lists the old replica as
departing, and the second, which the command writes after it has seen the committed membership, drops it.

A group can return to a node. Keeping the ID with a tombstone of term and vote is unsafe: a lagging peer whose
membership still lists that ID could win an election with the empty replica's vote. So the version that placed a replica
is added to its ID. The node record stores the replicas and the newest version that it followed, so an outdated file
cannot recreate an old ID.

Two holes turned up in reasoning about witnesses, not in a test. A node without replicas was vouched for by nobody, so a
disk rolled back to before it received a replica would have recreated that ID empty; now every node needs at least one
witness. And a leader with an older file would undo a move; now it makes no move once a peer has shown a newer version.

## Pacing

The command moves one replica at a time and waits for a healthy region, so nodes need no limit of their own, and the
planner and the health check are pure functions that the simulator calls too. A transfer already has one 1 MiB chunk in
flight. No byte rate limit was added, since no run on a quiet machine has shown whether one is needed.

## Results

Simulator with all faults, `escrowsim --membership --duration 5s --seed 100 --seeds 120`: all seeds pass, with 871 moves
and 192 removed nodes. Its operator also drains and undoes drains in the middle of moves, and 30% of the writes of the
configuration file are lost.

Simulator without faults, `--workload peak --accounts 20000 --rate 2000`, seeds 1 to 3, 24 moves in all. It models
handovers and messages, not CPU:

| | `local_p99_ms` | `on_time_share` |
| --- | --- | --- |
| No changes | 13.2, 13.2, 13.2 | 0.988, 0.989, 0.988 |
| `--membership` | 13.4, 13.8, 13.9 | 0.985, 0.983, 0.984 |

Real processes, on 32 cores that other work oversubscribed, with no control run, so the latencies say little:

| Run | Violations, unknown outcomes, false refusals | `local_p99_ms` |
| --- | --- | --- |
| `scripts/bench-membership.sh --rate 2000 --accounts 20000`, 40 s; the changes took 18 s | 0, 0, 0 | 43.6 |
| `peak` at 20,000/s with one node added and a backup; load average 100, generator too late for a valid run | 0, 0, 0 | 123.8 |

`DURATION=60 scripts/bench-membership.sh --rate 20000 --accounts 1000000` grows a region from 3 to 6 nodes, replaces one and
restarts all, under `peak`. In three runs of `dfce891` on a busy host, the changes took 23 to 26 s, with no violation, false
refusal or failed attempt. `local_p99_ms` was 23.4, 17.3 and 17.0 (target 30), but 356, 32 and 195 in the worst 5 s.

## How replicas move

One replica moves at a time; `--moves N` allows more, each in another group. A move takes four steps, so a group never
has fewer than three voters:

1. The new replica joins as a learner, and fetches the shard's history from a follower, as background work at both ends.
2. Once it has caught up, it becomes a fourth voter.
3. If the departing replica leads, it hands over. The leader then removes it.
4. The command sees the committed membership, and publishes a configuration without the old replica. Its node deletes
   the files.

Only the replicas of draining nodes move, and those whose move reduces a difference of two or more shard replicas
between nodes. Doubling a region moves half of its replicas.
