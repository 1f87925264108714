# Seeds that did not end

## Problem

At `d7fe103`, about 15 of 10,000 seeds had not ended when their sweep did, and some processes passed 32 GB. Seven were known: 1231, 1375,
3553, 3554, 3585, 7815 and 7951. All have five regions. The first guess was an endless loop in the reads of the archive, since one stack had
seven nested calls of `historyLog.Read`. It was wrong: simulated time advanced in all seven, and the stacks were random samples.

## Causes

| Seeds | Cause | Change | Effect by itself |
| --- | --- | --- | --- |
| 1231, 3553 | A log punches its whole prefix at each deletion, and is not synced unless it has grown. The simulated disk kept an undo copy of the prefix each time. With 8 to 11 KB of local history, cut markers alone cause deletions. | The simulated disk skips the sectors that are zero. | In 3553 the copies were 1.6 of 2.4 GB at 25.6 s, and the process failed at 6.5 GB at 31 s. Its heap is now 2.2 GB at 68 s, with garbage. |
| 1375, 3554, 7815, 7951 | A partition of minutes, at under 4 simulated seconds per second. At each tick every replica reread the start of each peer's backlog, from the archive once that was deleted. A real node did so too. | The timestamp is cached, and a cursor that does not move is not read. | `keepRangeReady` fell from 32% of the CPU time to 5% in 1375, from 20% to 7% in 3554, and from 22% to 6% in 7815. |
| 3585 | Two rollbacks waited for re-created replicas, which extended 5 s of full load to 24 s. | None. | |

Both changes shift the seeds that archive. With them, `d7fe103` passes 1231, 1375, 3553, 3585, 7815 and 7951 in 26, 58, 35, 47, 47 and 8 s on a busy
machine. 3554 converges, and was stopped after 60 s. A variant of the first change that keeps the random draws replays the original runs:
3553 passes in 54 s, and 1231 was still in its last phases after 58 s, with a heap of 2.3 GB.

Finding the zeros with `bytes.TrimLeft` took a fifth of the run; comparing whole sectors replaced it. Punching only the new range in `Log.FreePrefix` was
rejected: it needs state that a restart or a repair invalidates, and saves a real node only one system call per log and deletion.

## Limits of a run

A bound on events without progress would have caught none of these. So `escrowsim` bounds what was exhausted: 20 minutes of real time per run, and
3 GiB of live heap per worker. Runs share the heap, so the oldest one fails, and the message lists all that ran. A run stops between two events, and
the sweep continues. One that is stuck inside an event ends the process with its seed and all stacks.

## A turn that never ended

At `b49466a`, two seeds of a sweep of 10,000 exceeded 5 minutes.

- 8415 is only large: 10 million events in 347 simulated seconds. It passed in 3 minutes.
- 3149 was stuck inside one turn. A node that still took itself for the leader of shard 2 won shard 3. The stale leader lacked credits that its
  successor had acknowledged, so it reported a gap before every batch, and each report caused a resend. A turn ends only when no local message is
  left, so the node never read the message that would have deposed it. A real node would have hung too.

A bound on the iterations of a turn would have left the same exchange running between two nodes. The sender now ignores a gap report whose cursor is
below what was acknowledged, since no resend can fill that gap. With only that change, `b49466a` passes 3149 in 5 s.
