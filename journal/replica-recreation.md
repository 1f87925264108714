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

The effect on payments at full size has not been measured.

## Late convergence in the simulator

With `escrowsim --faults node_loss`, 3 of 30 seeds converged after 5.2 to 6.1 s, against a limit of 5 s. Two causes were fixed together, and 60 of 60 then passed.

- A router offered each audit to the last replica of the placement. During a move that is the departing one, which is dead, so each audit waited 700 ms
  for its repeat. The leader now names a follower that has caught up, in the answer that precedes the audit.
- The last chunk of a paced request announced more chunks. The receiver waited 500 ms for them, after every MiB and at the end of every log.
