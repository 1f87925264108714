# Pacing net changes

## Problem

After a 600 s isolation on 60 one-core machines, the first 5 s had 0.768 on time, and a second with a `local_p99_ms` of 2,654
([catch-up.md](catch-up.md#ten-minutes-after-the-one-commit-confirmation)). The stall is gone, but **the share still misses its target of 0.95**.

## Reproduction

A temporary patch added pairs of runs that cancel to every net change, so that a partition of seconds had the sizes of ten minutes: 21 to 27 MB for `ap`.

- With 10 million accounts and real processes, the median latency in `ap` rose from 8 ms to as much as 59 ms. Its leader allocated 440 MB in 1.5 s, and
  folding took 0.88 of its 3.2 s of CPU. Later attempts, at load averages of 150 to 200, gave no usable latencies.
- In one of those, the leader had a fifth of a core. Admission control rejected requests, clients timed out after 2.5 s, and their retries
  took 2.6 to 2.8 s in all. That probably explains the 2,654 ms, whose run had 7,613 rejections.
- The tuning used the simulator: one shard, 500,000 accounts, 15,000 payments/s, and its CPU model, with each turn's measured thread time in place of the
  cost per entry byte. The real cost of a byte on the network is unknown, so there are two columns.

## Changes

One simulated run per figure, or two where there is a range. Each row includes those above it. The figure is `on_time_share` of the first 5 s; the second before had 0.99.

| Change | Isolated, 12 ns per byte | Isolated, 6 ns | Three groups, 6 ns |
| --- | --- | --- | --- |
| None | 0.817 | | |
| Send evenly until 2 s after the heal; fold only the account that is read | 0.868 | | |
| Send until 2.4 s; stage one batch per round unless 700 ms overdue | 0.858 | 0.973 | |
| Fold the fingerprint's accounts as ranges; inline the bit reader | | 0.972 | |
| Apply the tail over 800 ms, not 400 | | 0.976 | |
| Review 32 waiting accounts per turn while folding | | | 0.907 to 0.914 |
| Send the tail alongside the net change | | | 0.939 |

- Even sending removed the late payments of `us`, which receives one net change. At 12 ns, `ap`'s leader stays saturated whatever the pace: 3 s gave 0.862.
- One batch per round gains no share. It lowered `ap`'s median during the transfer from 270 to 400 ms to 45 ms, or up to 190 ms once batches were overdue.
  Admission control starts at 200 ms.
- Folding single accounts first made the replicas' fingerprint, which reads 2,560 of them, take 15 ms once a second.
- Smaller entries for the tail gained under 0.01, and were not kept.

The price is convergence: balances agree after about 3 s. So the deadline is halved while a region is silent and may need a relay, and a leader that was elected after the
heal does not pace. In the simulator, before the last row, the last net change was applied after 2.8 s, after 3.2 s through a relay, and after 4.2 and 4.3 s with a leader
paused 2.25 s after the heal.

## Results

Fifteen nodes, each pinned to a core of an AMD EPYC, with one shard of 10 million accounts and about 8 million payments to merge at 15,000/s. One run each, of `dbd5d87` and
`4678ca3`. The host was disturbed, and three of the four reports are invalid because the generator lagged. On such fast cores, pacing gained nothing measurable.

| | Isolated, before | After | Three groups, before | After |
| --- | --- | --- | --- | --- |
| Seconds until the balances agree | 1.50 | 3.22 | 1.40 | 3.15 |
| Lowest `on_time_share` of a second | 0.68 | 0.81 | 0.69 | 0.76 |
| Highest `local_p99_ms` of a second | 63 | 70 | 81 | 89 |

With all of `eu` and `ap` killed and started 30 s before a heal through `eu` only, the same cluster's balances agreed after **3.67 s** (`5ff59b9`, one run, stopped before its
verification). An earlier attempt confirmed almost nothing in any region, and did not converge. It followed a run that a timeout had ended, and the machine used twice the usual CPU time, so that run's cluster
and data had probably remained. Its logs were not kept.

On 60 one-core machines with 40 million accounts at 60,000/s, after 600 s. The shapes differ: three groups move twice the bytes.

| | `cb7e661`, isolated | `70cfd03`, three groups |
| --- | --- | --- |
| `on_time_share` of the first 5 s | 0.768 | **0.741** |
| `local_p99_ms` of its seconds | 176, 2,654, 1,277, 200, 173 | 152, 100, 95, 92, 67 |
| Overload rejections in the run | 7,613 | 0 |
| `catch_up_seconds` | 2.5 | 3.5 |
| Seconds until the history is complete | 226 | 197 |

Only 17 batches were overdue. The five shards whose leaders' machines averaged at most 50% busy had 0.92 to 0.94 in those 5 s, and the others 0.39 to 0.92.
So I was wrong to prefer the column of 6 ns: the leaders lack the CPU for the bytes.

## What a heal costs besides its bytes

In the run on 60 machines, the first second had the highest p99, before most bytes had arrived, and the 4th was as bad as the 3rd, after the last. So the transfer cannot be the only cause.
The padded net change of the reproduction, 23 MB each way between two regions with 5 million accounts, gave this profile of a leader on a core of its own. It took about 0.25 s of CPU per second before the heal.

| Milliseconds of CPU that the first 5 s added, in two runs on a loaded machine | Small pages | Huge pages |
| --- | --- | --- |
| All | About 1,000 | About 540 |
| Folding in the background, at one step per tick | 287 | 229 |
| Folding the accounts that are read | 83 | 76 |
| The archive's mirror, which had a backlog only in the first run | 189 | 7 |
| Sending, to the peer and both followers | About 65 | About 75 |
| Encoding, receiving and staging the net change | 103 | 35 |

Three changes followed. **None was measured by `on_time_share`**: on three cores of a loaded machine, that varied more between two runs of one build than between the builds.

| Change | Gain by itself |
| --- | --- |
| The fold is a step of the backfill's budget | By the budget's rule, a leader that is 60% busy gives it 5% of its time. One step per tick took up to 11% here, and more on a slower core. |
| The mirror and the next seal wait while net changes are absorbed, for up to 6 s | The archive took 15 ms in one run without the mirror, against 189 ms. |
| While a region echoes no [UDP probe](refusal-after-heal.md#half-a-second-by-probes), it gets statuses only at the shard's replicas, and no probe through a relay | A leader reconnects to 6 of 24 remote nodes in the simulator, not to all 24. |

- Every node to which a leader has had a message within 5 s is being dialed, so all those handshakes fall into the heal's first second. With nine nodes per region and one peer, that second cost an idle leader
  about 25 ms more than the others before, and about 15 ms after, in one run each. That partition was too short to end the connections of the start, and three regions showed no gain within the noise.
- Suppressing the relays' probes alone left 9 to 16 links, opened between the first echo and the first direct message. The probes now wait 0.7 s for that.
- Without a limit of one step per tick, the fold filled a leader that was 25% busy up to 52%, and took twice as much of the first 5 s as before. So the limit stayed.
- The placement of ordinary accounts' rights and the backfill wait for the fold, which can now take over 10 s on a busy machine.

## Not done

A leader still sends its net change to each peer, and each received byte to both followers: about 85 MB in `ap`. Followers could send the net changes, and receive
them for each other so that Raft entries only name the bytes. That would leave the leader 23 MB. It was designed, and not built:

- It saves sending, marshalling and their garbage. That is roughly 130 of the 540 ms above, and more where the network is tunnelled on the node's core.
- Followers of two regions have no standby connection, so the first byte would arrive two round trips later, up to 0.5 s of the 5. Keeping those connections warm costs a follower about 50 packets/s.
- Forwarding from one follower to the other needs no new connection. But it saves only 23 MB, and makes every commit depend on the follower that forwards.

The tail is still staged in one burst, of about 4 MB in `ap`. And the debits that must borrow are late until the net changes are applied, so the first 3 s can hardly exceed the partition's 0.97.
