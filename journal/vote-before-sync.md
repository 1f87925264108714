# Vote requests before the sync

## Problem

With asynchronous storage writes, etcd raft 3.7 withholds `MsgAppResp`, `MsgVoteResp` and `MsgPreVoteResp` until the sync, but not
`MsgVote`. The candidate's own vote does wait, yet the two others are a majority without it. So a candidate with a slow disk won, lost
power, came back in its old term, and won the same term again with a shorter log. A follower's late acknowledgement of the first log
then committed entries of the second. In `TestConfirmedPaymentSurvivesPowerLossOfCandidate`, a confirmed withdrawal became a refusal
in two of four seeds. 10,000 random seeds had missed it.

## Fix

A message now waits for the sync unless its type is known to be safe:

| Message | Why it may precede the sync |
| --- | --- |
| `MsgApp` | The leader's term is durable, so no other entry can get that term and index. Its own copy counts only after the sync. |
| `MsgHeartbeat`, `MsgSnap` | They carry only committed state, which is durable on a majority. |
| `MsgTimeoutNow` | It causes a `MsgVote`, which waits. |
| `MsgPreVote` | It changes no state of its receiver. |
| `MsgHeartbeatResp` | A read needs only that the sender has granted no later vote, and a granted vote is durable. |

History chunks and fingerprints describe committed entries. Recovery syncs the write-ahead log before it uses it.

An election now takes two syncs in sequence. Sending the request at once and withholding only the victory would overlap them. It was
rejected without being built: the request describes unsynced entries, so a delayed vote for that log could elect the shorter one.

## Making random seeds find it

The bug needs a stalled sync, an election within it, a power loss within that, and a restart before the peers' timers expire. The
`triggered` fault starts a phase of the protocol and injects a fault in the turn of each of its events. The simulator also fails when two
processes win one term. That check reported every failure below; whether the clients' history alone would expose the bug was not measured.

| Version, with the bug planted | Seeds that fail |
| --- | --- |
| Each event drops the turn's messages to half of the peers; with `slow_syncs` | 0 of 40 |
| Only a phase's last event drops most, it may cut the region's power, and the load waits 500 ms for the phase; alone | 4 of 60 |
| The same, among all kinds of fault | 3 of 200 |

The first version lost one of the two vote requests in three of four campaigns, so the candidate needed its own, synced vote.

Without the bug, 200 seeds of the two new faults, 50 with membership changes, and 400 of all faults passed.

One seed in eight uses the production tick of 5 ms. To pay for it, the share of 10 ms fell from a third to an eighth. Seeds 1 to 100 took
262 s of CPU without the new faults and ticks and 255 s with them, in one concurrent run each on a busy machine. They had 19.6 and 22.2
million events, and one and four long partitions.

The planted-bug test used one core per bug. All bugs now share a pool of cores. The five that CI runs took 14 s on 8 cores, with a warm build cache.
