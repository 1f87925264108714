# A thousand nodes in the simulator

## Question

Which counts grow with the cluster, before machines are rented? Simulated nodes have no CPU limit, a disk takes 0.5 to
1 ms and so does a message within a region. The latencies are therefore those of the protocol and its pacing alone, and
a real cluster can only be slower.

```sh
go run ./cmd/escrowsim --workload peak --faults= --route-to-leaders --duration 1s \
  --nodes 200 --shards 65 --rate 1000000 --accounts 500000 --seed 7200
```

Each row is one run of one simulated second, at 1,000 payments/s and 500 accounts per node, in five regions. The three
runs passed the checker. They took 9 s, 59 s and 320 s, and 1.7, 6.1 and 28 GB.

## Counts

Messages and bytes are sent plus received, between nodes, per second. Client traffic is not counted. Syncs are those of
the write-ahead log. The busiest node is the one with the most messages.

| Nodes per region, shards | 12, 3 | 50, 15 | 200, 65 |
| --- | --- | --- | --- |
| Payments/s | 60,000 | 250,000 | 1,000,000 |
| Busiest node: messages, MB, syncs | 5,567, 8.6, 423 | 9,079, 10.6, 231 | 13,685, 17.8, 225 |
| Busiest coordinator | 1,039, 0.19, 49 | 3,461, 0.84, 50 | 3,606, 0.93, 13 |
| Median shard leader | 5,456, 7.8, 417 | 8,205, 6.5, 227 | 9,821, 5.6, 222 |
| Median node | 952, 1.8, 421 | 601, 1.7, 230 | 654, 1.1, 273 |
| Per payment, all nodes: messages, bytes, syncs | 1.9, 2,743, 0.33 | 2.8, 2,890, 0.21 | 3.6, 2,832, 0.25 |
| `local_p50_ms`, `local_p99_ms` | 9.0, 15.0 | 15.2, 29.5 | 26.8, 76.0 |
| `on_time_share` | 0.983 | 0.975 | 0.557 |

Pacing bounds the counts: 17 times the nodes cost a leader 1.8 times the messages. It pays for that with latency. A
leader exchanges credits with every other leader, so its spacing is 65 times `SpacingPerPeer`, about 20 ms, and a
transfer waits for it twice, or four times if the payee is not cached. A leader handles 15 times the messages of the
median node, which is a follower, so a third of the machines do most of the work.

## Spacing at 200 nodes per region

The same seed and load, with the tuning changed in the source. The other three runs stopped before the final
verification.

| `SpacingPerPeer` | `local_p50_ms` | `local_p99_ms` | `on_time_share` | Messages/s: median leader | Busiest node | Coordinator |
| --- | --- | --- | --- | --- | --- | --- |
| 600 µs, with 3 ms rounds (one core) | 46.8 | 148.7 | 0.343 | 7,096 | 10,567 | 1,949 |
| 300 µs (default) | 26.8 | 76.0 | 0.557 | 9,821 | 13,685 | 3,606 |
| 100 µs | 12.9 | 29.2 | 0.976 | 14,549 | 24,469 | 10,269 |
| 30 µs | 9.6 | 13.9 | 0.984 | 16,340 | 43,931 | 13,302 |

With 65 shards, a p99 of 30 ms needs at most 100 µs, and so a leader that can handle 15,000 to 25,000 messages/s. Fewer
shards on larger machines are the cheaper way there. The defaults were not changed, since the simulator cannot say what
a message costs.

The tails are pessimistic in one respect: in a run's first second the payee caches are cold, and 42% of the payments
at 200 nodes needed a lookup.

## Quadratic work

A CPU and allocation profile of 1,000 nodes showed one quadratic step. At every start and configuration change, a node
listed the witnesses of every node, and each listing walked three regions: 4 ms and about 3 MB of garbage per node.
`witness.Assignment` now does it in linear time, with the same trace hash. The initial placement is also more than
linear, but takes 1 ms. No work per turn stood out.

## On real machines

| Nodes, shards | Offered/s | p50 and p99 of the median second before any fault, ms | Opening 40 million accounts |
| --- | --- | --- | --- |
| 245, 16 | 200,000 | 129, 460 | 40 s |
| 245, 16 | 300,000 | 149, 824 | 39 s |
| 485, 32 | 400,000 | 124, 2,721 | 24 s |

One run each, on different machines; the last two had 0.1% loss between regions. At the same load per node, doubling the cluster
kept the median and the CPU per payment (234 and 248 µs). The tail did not hold: 1.7 million attempts were rejected as overload, and
the slowest payment took 132 s. The candidates are the busiest payee's shard, whose load doubles with the cluster, the slowest of
160 leaders' machines, and a generator that lagged by 92 ms. The report has no figures per shard, so they were not told apart.

About three payments per second from before the partition were falsely refused. The report counts by scheduled second, and 400
payments a second took over 36 s, so they were probably decided during the partition, which refused 0.6%. The times of those
answers were not kept. The runs on 245 nodes, with a shorter tail, had none.

## Commands

With `--workload` and no faults, the simulator also prints the messages, bytes and log syncs per second of the busiest
node, the busiest coordinator, the median shard leader and the median node, and their sum per payment. By default simulated nodes
have no CPU limit, so these counts show what a large cluster costs, not what it can sustain.

```sh
go run ./cmd/escrowsim --workload peak --faults= --nodes 12 --shards 3 --route-to-leaders \
  --accounts 50000 --rate 60000 --duration 1s
```

With `--single-core --charge-cpu`, each node pays for its packets, syncs and operations on one core, and `on_time_share` compares designs.
`--clients N` models N SDK clients per region; without it each operation is a unary call. The metrics omit `--warm-up`, whose first half is not charged.

```sh
go run ./cmd/escrowsim --workload peak --faults= --nodes 12 --single-core --charge-cpu --route-to-leaders --clients 16 \
  --accounts 100000 --rate 60000 --duration 4500ms --warm-up 3500ms
```
