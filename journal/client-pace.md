# The pace of clients and rounds

## Problem

A packet costs a one-core machine 140 to 200 µs ([small-machines.md](small-machines.md)). Its shard commits every 3 ms, but
each SDK client sent a batch every 1 ms unless its user knew to change that. A batch then waited twice: for the client's
timer, and for the round timer, whose phase was unrelated.

## The node chooses the batch interval

A one-core node asks for 3 ms times the square root of its busy streams, at most 20 ms. Other nodes ask for nothing.

One region on loopback: three nodes, each pinned to one core, and three shards. 6,000 transfers and 6,000 reads a second for
6 s, default client settings, three alternating runs. The generator shared those cores, and the machine's load average was 45
to 87, so the latencies are only a rough guide. No run had a violation.

| Clients | Interval | Clients' TCP segments/s per node | Local p50, ms |
| --- | --- | --- | --- |
| 1 | 1 ms | 1,391, 1,298, 1,175 | 10, 12, 19 |
| 1 | the node's, 3 ms | 595, 619, 571 | 14, 13, 24 |
| 4 | 1 ms | 3,244, 4,211, 3,526 | 46, 12, 19 |
| 4 | the node's, 6 ms | 1,293, 1,190, 1,104 | 19, 28, 43 |
| 16 | 1 ms | 6,108, 6,101, 3,711 | 26, 31, 63 |
| 16 | the node's, 12 ms | 3,008, 2,463, 2,556 | 23, 53, 42 |

The median count falls by 54 to 66%. The price is a mean wait of up to one interval, which shows on loopback, where packets are
cheap. `BatchInterval: time.Millisecond` restores the old behaviour. Whether the saving outweighs the wait on a tunnelled
network is not measured here.

An interval in proportion to the stream count would hold the packet rate constant, but it would be 48 ms for 16 clients, so it was
not tried. With the square root, four clients and the Raft rounds together still exceed a budget of 1,600 packets/s.

## The batch starts the round

A client's request may start a round half an interval early, and the next round is that much later. While batches come about
once per round, credits, cuts and other commands wait for the next one, for at most 1.5 intervals.

`go test -v ./internal/core/proposal` runs the proposer for 3 s of virtual time, with rounds of 3 ms, commits of 1 ms, 1,000
other commands a second, and a client whose timer is up to 20% late. Cells are before and after.

| Batch interval | Rounds | Mean wait of a batch, ms | Mean wait of other commands, ms |
| --- | --- | --- | --- |
| 0.3 ms, as from many clients | 1,000, 1,001 | 1.48, 1.47 | 1.46, 1.48 |
| **3 ms** | 1,000, 900 | 1.43, 0.00 | 1.50, 1.65 |
| 4 ms | 997, 880 | 1.41, 0.36 | 1.46, 1.87 |
| 6 ms | 995, 1,000 | 1.50, 0.37 | 1.48, 1.69 |

So it helps one client, and not many, whose batches have no common phase. A transfer that must first look up its payee misses
its batch's round. In the loopback runs with one client, the gain was within the noise: the read p50 was 9.8, 9.3 and 15.1 ms before,
and 8.3, 8.6 and 15.6 ms after.

## After the one-commit confirmation

The sections above describe rounds of 3 ms and a confirmation that waited for its credit. With one commit and rounds of 6 ms, a prototype
on 60 one-core machines had 0.985 of the payments on time with one client per region, 0.979 with four and 0.750 with sixteen. JSON at
6,000/s had 0.64, and 0.85 with rounds of 3 ms. A leader turns late at very roughly 2,200 packets/s.

### A CPU model

`escrowsim --charge-cpu` gives each node one queue for 150 µs per packet, 400 µs per sync, 12 ns per byte, 60 ns more per byte of
entries, and 5 µs per batched or 100 µs per unary operation. Machines are 1 to 1.4 times that slow, and freeze after 80 ms of work in 100 ms.
A hop takes 0.5 to 1 ms. The streams run the production rules of `internal/core/pace`. It has no TCP acknowledgements, no garbage collection and no audits.

All figures below are `on_time_share` of `peak` on 12 nodes and 4 shards per region: 1 s at 60,000/s with 100,000 accounts, or 2 s at
6,000/s with 10,000. Placement caps it near 0.98. Each is one run of seed 1 unless two are given. The machines' speeds are drawn
anew with each commit, which moved one result by about 0.01. Most runs had a stand-in for the payee table.

| The prototype's design | Real machines | Model |
| --- | --- | --- |
| 1, 4 and 16 clients | 0.985, 0.979, 0.750 | 0.980, 0.980, 0.793 |
| Local p99 of those, ms | 22 to 27, 30, 63 | 17, 25, 56 |
| Unary calls, rounds of 6 and 3 ms | 0.64, 0.85 | 0.75, 0.92 |

The costs were adjusted once to the machines' CPU shares. The model ranks these cases correctly, and is optimistic by 5 ms or more at p99.

### Sixteen clients

A client costs its node two packets per batch interval P. A leader has about 850 packets/s without clients. In the model, a write takes 8 ms
in a leader (5 to 12), and 16 ms in a follower (10 to 23): it waits for the follower's next acknowledgement, and then for the next round.
The client adds up to P, and two hops. So a direct client can afford P = 15 ms, and one at a follower 6 ms.

| Option | Leader's packets/s, by that budget | Model |
| --- | --- | --- |
| All direct, P = 20 ms, each result sent at once (1.7 answers per batch) | 3,000 | 0.79 |
| **Reads join the next answer** (1.03 answers per batch) | 2,450 | 0.91 |
| The same with P = 17 ms; 15 ms | 2,750; 3,000 | 0.92; 0.84 |
| 4 direct, the others at followers, all P = 12 ms | 1,600 | 0.61 |
| The same, and **the leader replies at the commit**, not with the next append | 1,800 | 0.88 |
| 8 direct at 14 ms, followers at 7 ms, replies with the next append | 2,050 | 0.85 |
| **8 direct at 15 ms, followers at 6 ms**, replies at the commit | 2,200 | **0.949, 0.945** |
| The same with 17 ms and 8 ms | 2,100 | 0.936 |
| 6 direct at 12 ms; 10 direct at 15 ms | 2,150; 2,450 | 0.947, 0.931; 0.92 |
| 8 direct at 14 ms with rounds of 5 ms; at 15 ms with 7 ms | 2,400; 2,100 | 0.88, 0.82; 0.936 |
| Followers' calls start rounds early, like a client's batch | 2,200 | 0.957, 0.947; unary calls lose 0.01. Not kept. |
| Followers forward every 3 ms in packets of their own, with 4, 6 or 8 direct | 2,300 to 2,650 | 0.91, 0.90, 0.90 |
| A common phase: a follower's clients send when their answer arrives, and it forwards once. 4 direct; none | 2,100; 1,450 | 0.86 to 0.92; 0.79 |

Four clients have 0.980 and 0.981, as before. Sixteen are at the target of 0.95 only in an optimistic model.

- **Wrong guess: followers should take nearly all clients.** A commit often takes most of a round, so a reply that waits for an append
  misses one, and the slower follower's calls miss one too.
- The common phase failed because its cycle sets both the client's wait and the call's latency, so a slow machine counts twice.
- A phase lock to the leader's rounds was not built. It could save the wait of 0 to 6 ms, less a margin for hops of 0.5 to 1.7 ms, but needs rounds
  on a fixed grid, which batches may no longer start.
- Redirects do not depend on the followers being proxies: in the model, a leader that was overloaded from the start had too few rounds to select any.

Real sockets, to count segments: one region of six pinned nodes and two shards on loopback, `retail` at 12,000/s, 16 clients, one run each.
The machine's load average was above 100, so latencies mean nothing. No run had a violation. gRPC has static windows, so it sends no
pings and hardly any window updates.

| Client segments per second | Batches | Answers | Bare acknowledgements |
| --- | --- | --- | --- |
| A leader, each result at once | 747 | 1,177 to 1,315 | 402 to 466 |
| A leader, reads join the next answer (also what an older SDK gets) | 740 | 734 to 760 | 68 to 103 |
| With redirects: a leader | 590 | 585 | 180 |
| With redirects: each follower | 555 | 427 to 471 | 206 to 234 |

### Unary calls

At 6,000/s a node of the busiest region has about 75 calls per second for each leader, so spacing merges few of them. Proxies only move the leader's
1,500 packets/s to its followers, at the price of two rounds. Half of the calls are reads, which can afford that. So only writes take the direct
path, on an express lane whose token bucket bounds the leader's rate and is empty at full load.

| Option | Model | Local p50 / p99, ms | Median leader's peer messages/s |
| --- | --- | --- | --- |
| Proxies, rounds of 6 ms | 0.75 | 23.5 / 44 | 672 |
| Proxies, rounds of 3 ms | 0.92 | 18.9 / 35 | 1,092 |
| No proxies (before the payee table and the adjusted costs, when the row above had 0.77) | 0.62 | 20.9 / 105 | 3,129 |
| Express lane of 800/s, rounds from 5 ms; 4 ms; 3 ms | 0.975; 0.976; 0.979 | 12.7 / 28; 12.8 / 27; 12.4 / 25 | 1,401; 1,513; 1,659 |
| **Express lane of 1,000/s, rounds from 3 ms** | **0.981, 0.982** | 12.8 / 19 | 1,667, 1,770 |
| 800/s and 3 ms at 9,000 payments/s | 0.91 | 14.3 / 50 | 1,825 |

Removing the outbox's spacing gained nothing (0.755 against 0.774, with the earlier costs). The read p99 stays near 95 ms. An idle cluster has rounds of 3 ms and
no proxies, as it had before.

## The rules at b49466a

[Gateways](gateway-role.md) have since replaced the redirects, and the intervals below now apply only to a loaded node.

- A shard has one partial entry in flight, or two if a client's batch waits, and on average at most one per millisecond. On one core that
  **round interval** grows from 3 to 6 ms with the node's **load**, which is full at 800 KB of entries per second,
  or with envelopes to 16 shard leaders in 200 ms. Everything that
  arrives meanwhile joins the next. While a client sends about one batch per round, its batches start the rounds.
- All groups of a node share one write-ahead log, with one sync in flight.
- Appends replace heartbeats while they flow. A follower acknowledges an append before it applies earlier entries.
- Everything for one peer goes in one envelope, which is split above 4 MiB. A busy link sends at a bounded rate, and an idle one at once.
- Bulk traffic has its own connection.

A one-core node tells each SDK client how often to send, from the number of its busy streams:

| Node | Batch interval |
| --- | --- |
| A shard's leader | The round interval times the square root of that number, at most 15 ms |
| Any other | The round interval |
| Both | At least 1.5 ms per busy stream, and at most 20 ms |

The first result of a batch and the results of local writes are sent at once. Others, mostly reads, join the next message, for at most two intervals.

A leader with eight busy streams **redirects** every other client to one of its followers that lead no shard, for a second at a time. Those calls
travel inside the Raft messages, and take about a round longer.
