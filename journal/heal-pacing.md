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

## Not done

A leader still sends its net change to each peer, and each received byte to both followers: about 85 MB in `ap`. Followers could send the net changes, and receive
them for each other so that Raft entries only name the bytes. That would leave the leader 23 MB. Neither was built, nor were the copies of each byte reduced.

Each heal also causes TLS handshakes, 80 ms of the leader's CPU in the reproduction.
