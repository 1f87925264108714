# Re-creating a dead node's replicas

## Problem

A dead machine's groups had two running voters until an operator replaced it, so one more failure paused the region's cuts.

## Who decides

These were compared on paper. Only the last was built.

| Option | Verdict |
| --- | --- |
| Each group's leader | It knows its followers best, but nothing limits the copies of a region, or two copies to one target. |
| The coordinator's leader drains the node | A region of three zones can have no drained zone, the planner of `rebalance` knows no resources, and a returning node would stay drained. |
| The coordinator's leader starts ordinary moves | The node stays active, and is a spare if it returns. One flag per group, `recreating`, tells these moves from an operator's, which the command finishes itself. |

The leader polls, and counts unanswered polls instead of time. So its own pause kills no node, and only its own delay matters.
It has no replicated state besides the placement: a new leader restarts the delay.

The default of 60 s is short for a reboot. But a copy is cancelled when the node returns, and the second failure stops a whole region's cuts.

A move ends when all three target replicas report the target membership. After a cancellation that equals the membership before the
move, so the report of a deposed leader alone could delete a voter.

With three zones, a zone's outage leaves no target. The storm would come at its end, when the first node to return is the target for
all others. So the delay restarts for as long as most of a zone is silent.

## Pacing

A transfer read 1 MiB at a time on the leader's event loop, and replayed 8,192 postings per tick. A learner whose snapshot lists three
voters now gets 64 KiB per background step from a follower. If its node hosts another shard, it replays 512 postings per step, and one
step per tick exceeds the budget. A replica after a lost disk is not paced, since its group has two voters.

The leader compacts its log during a long copy, so a copy takes several snapshots. A fixed pace never ends if the writes are faster.
A snapshot whose lag is no smaller than the previous one's is therefore not paced.

### At full size

At `d17cc27`, on 60 one-core machines, a shard of 10 million accounts with 15,000 postings/s was copied to a node with another shard. The
1.2 GB of history moved at 5 MB/s, in two snapshots, and the group had three voters after 246 s, once the load had ended. The replay, which covers the whole
history at about 100,000 postings/s, was still running 30 s later. The 5 s windows of the first minute, before the next fault, were at 0.953 to 0.968.

The source gave the copy only its turn in a budget of 5%, beside the scrub, the index and audits. Three things changed:

- The transfer, the replay and its index use the backfill's budget, which includes idle CPU time.
- One step of the transfer per tick, about 11 MB/s, exceeds that budget. The followers' machines were 37 to 52% busy, so the target of 60% leaves little idle time.
- A node that leads no shard replays three steps per tick outside the budget, instead of one.

Six nodes of one region, each pinned to a core of an overloaded machine, copied a shard of 3 million accounts under 8,000 payments/s. One run each, sampled every 3 s:

| | Transfer, s | Transfer and replay, s |
| --- | --- | --- |
| Before | 16 | 46 |
| The first two changes, without idle time | 12 | 40 |
| All three, on a target that leads a shard | 12 | 38 |
| All three, on one that does not, and probably with idle time | 5 | 11 |

For the full size, the third row extrapolates to three voters after 70 s, and a replay that ends after three minutes. Copying the source's image and index
would remove the replay. It was not built, since the index's runs differ between replicas, and are merged during a transfer.

In that full-size run, `convergence_seconds` was 14.6 instead of 3.5. The likely cause is that the copy's source was also the only follower that could
audit, and each of the audit's 2,400 steps waited for a step of the copy. They no longer share a budget. At 3 million accounts, with the history cached,
the delay did not occur before the change either (0.55 s, and 0.45 s after it).

## Late convergence in the simulator

With `escrowsim --faults node_loss`, 3 of 30 seeds converged after 5.2 to 6.1 s, against a limit of 5 s. Two causes were fixed together, and 60 of 60 then passed.

- A router offered each audit to the last replica of the placement. During a move that is the departing one, which is dead, so each audit waited 700 ms
  for its repeat. The leader now names a follower that has caught up, in the answer that precedes the audit.
- The last chunk of a paced request announced more chunks. The receiver waited 500 ms for them, after every MiB and at the end of every log.
