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

`go test -v ./internal/shard/proposal` runs the proposer for 3 s of virtual time, with rounds of 3 ms, commits of 1 ms, 1,000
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

## Not built

- **Answers without a timer.** A transfer to another shard is answered when its credit is acknowledged, not at a commit of its own
  shard. Sending each answer at once would take one message per acknowledgement.
- A common phase for several clients, sending excess clients to followers, and answering before a cut is applied.
