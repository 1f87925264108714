# The fixed cost of a node

## Problem

On the target machines a packet costs 60 to 130 µs of the only core, a bare TCP acknowledgement included, and [over half of all work](where-the-time-goes.md) is sending.
An idle node had 560 to 885 packets/s. The targets are 100 for an idle node, and 600 for a follower at peak.

## Method

`scripts/fixed-cost.py` reads each socket's segment counts, and each process's counters, on a dev cluster with `GOMAXPROCS=1`: three regions of 12 nodes. Five regions
exceeded the dev process's limit of 20,000 descriptors. All 36 nodes shared four cores of a machine with a load average of 25 to 150, so only the counts are usable.
Each figure is one run, and the median node of a role. The simulator supplied the contents of the messages, in five regions. None of this ran on separate machines.

## The account

Per second, with 4 shards. Packets count both directions, without those of clients. Cells with two figures are before and after. "Before" is `e14079b0`. "After" includes [the hub](hub.md).

| | Packets, before | After | Of those, bare acknowledgements | Syncs | Turns | Wake-ups | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Idle gateway | 59 | 58 | 29 | 0 | 184, 187 | 605, 570 | 17, 15 |
| Idle follower | 432 | **313** | 186, 120 | 4, 4 | 256, 250 | 694, 654 | 31, 27 |
| Idle leader | 647 | **528** | 269, 190 | 4, 4 | 298, 303 | 718, 679 | 41, 37 |
| Idle node with 8 of 32 shards | 872 | 747 | 346, 279 | 8, 9 | 333, 372 | 739, 833 | 70, 46 |
| Follower at 5,000 payments/s | 1,453 | **807** | 389, 144 | 136, 234 | 651, 831 | 1,263, 1,765 | 83, 64 |
| Leader | 1,301 | 1,776 | 347, 241 | 138, 238 | 657, 1,365 | 956, 1,872 | 124, 111 |

Afterwards, the last two rows have rounds of 4 ms instead of 7, and no deferred appends. The leader also sends what its proxies did.
With 32 shards that load was too much for four cores: a node had about 2,000 packets/s before and 1,100 to 1,800 after. In three of four runs after and one of two before, the
starved WAN proxy fell into handshakes that timed out, and the regions did not converge. Where the descriptors were counted, it had reached or neared its limit.

The messages, from the simulator. A message that gets no answer within 40 ms adds a bare acknowledgement, which applies to all but those of Raft and the hub.

| Messages per second, after | Idle gateway | Idle follower | Idle leader | Follower at peak | Leader at peak | Needed for |
| --- | --- | --- | --- | --- | --- | --- |
| Heartbeats and their responses | | 54 | 108 | | | A failover in 200 ms |
| Appends and their responses, with the commit index | | 10 | 20 | 2 per round | 4 per round | When idle, one cut per region and second |
| Announcements to witnesses, and clock readings in answer | | 70 | 55 | 71 | 50 | A witness's record is at most 250 ms old |
| Leader notices | 10 | 10 | 34 | 10 | 34 | A node sees within 1.5 s that a group has no leader |
| Link statuses; at peak also postings and borrowing | | | 86 | | 163 | A relay after 600 ms |
| Pulses and their answers | | | 6 | | 212 | [The hub](hub.md) |
| Polls of the payee table | | 10 | 4 | 12 | 4 | New accounts |
| Relay probes, for unanswered notices | | 4 | 8 | 2 | 9 | |
| Fingerprints | | 4 | 3 | 4 | 4 | |

System calls per second, under `strace`, which raises the number of polls:

| After | `epoll_pwait` | `read` | `write` | `getrusage` | `nanosleep`, `futex` | `pwrite64` | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Idle gateway | 690 | 80 | 40 | 175 | 160 | | 15 |
| Idle follower | 780 | 290 | 170 | 175 | 150 | 4 | 40 |

A gateway's reads and writes are mostly the pipes of the poll of its configuration file. **Most of an idle node's wake-ups are its 5 ms tick**, at about three each: the runtime
rounds the poll's timeout down to a millisecond and polls again, and its monitor thread wakes for every timer. [A timerfd](driver-wake-ups.md#timers-rejected) gained nothing under load.

## What was removed

Packets per second of an idle follower. The changes were measured together, and the split is computed from the message counts.

| Change | Gain | Cost |
| --- | --- | --- |
| Heartbeats every 35 ms instead of about 43. Linux acknowledges a response by itself after 40 ms, so an exchange had three packets. A node's groups also beat in the same tick. | 13, and twice that on a leader | None |
| A connection that carries only announcements sends keepalives after 1.5 s instead of 0.5 s, so the clock readings replace them. It needs wire version 6. | About 50 | It is reset after 3 s of silence instead of 2. From its first message the old limits apply. |
| An announcement starts a relay's probes only after 1.3 s, since only one per second is answered. | About 10 | Announcements take a relay 1 s later |
| The payee table polls every 500 ms instead of 100, after 5 s without an opening. | About 60 | The first new account of a shard needs a lookup for five times as long |
| The scan of deadlines and the UDP prober sleep until they have work. | 35 wake-ups | None |

**Wrong guess: fewer heartbeats mean fewer packets.** The interval was just above the delayed acknowledgement, so a shorter one is cheaper. Commit notifications already travelled with the next append.

## Rounds for the slower follower

A commit needs one follower. So a leader can send each round at once to the one with the lower mean latency, and the rounds of up to 20 ms together to the other. It sends those at once if an
entry is uncommitted after 1.25 times that latency, which happened in about 1% of the rounds. It defers nothing while it or the faster follower is slow, late or behind.

The simulator's CPU model, with one region of 15 nodes and 4 shards, and gateways that are never slow. Each cell has the means of 8 or 16 seeds without and with deferral, which here applies at any utilization.

| Load | Slow share | `on_time_share` | Local p50, ms | p99, ms | Leader: messages/s | Its core |
| --- | --- | --- | --- | --- | --- | --- |
| 12,000/s, one client | 0 | 0.9999, 0.9999 | 9.1, 9.0 | 11.7, 11.6 | 1,158, 834 | 51, 46% |
| | 0.25 | 0.971, 0.971 | 9.3, 9.1 | 35.1, 35.5 | 1,036, 802 | 50, 42% |
| 12,000/s, 12 gateways | 0 | 0.9998, 0.9998 | 17.3, 16.9 | 24.2, 23.5 | 2,808, 2,576 | 70, 65% |
| | 0.25 | 0.957, 0.956 | 17.5, 17.1 | 51.7, 53.2 | 2,583, 2,395 | 65, 62% |
| 24,000/s, 16 gateways | 0 | 0.997, 0.999 | 19.7, 19.1 | 27.8, 27.2 | 2,937, 2,740 | 75, 71% |
| | 0.25 | 0.908, 0.912 | 20.3, 19.7 | 76.5, 78.1 | 2,676, 2,538 | 69, 66% |

The model's healthy machines have little jitter, so it underrates the faster of two answers. Three real nodes with a core each, on the loaded machine, at 4,000/s:

| Three alternating runs | Local p50, ms | p99, ms | Leader: packets/s | Both followers: syncs/s |
| --- | --- | --- | --- | --- |
| Without | 5.3, 5.1, 5.0 | 12.1, 12.7, 15.3 | 1,646 to 1,662 | 469 to 473 |
| With | 6.1, 5.5, 5.8 | 16.1, 12.0, 13.8 | 1,371 to 1,385 | 328 to 331 |

In a fourth pair, the p99 was 67 ms without and 2.4 s with deferral, and the leader changed or stalled; the cause was not isolated.
So deferral buys 3 to 8% of a leader's core for about 0.6 ms. **It applies only on a saturated leader,** where a queue costs more. With that rule, the table's last row had 0.897 and 0.904 on a later commit.

| Variant, with one shard and 12 gateways at a slow share of 0.25 | `on_time_share` |
| --- | --- |
| No deferral | 0.953 |
| Deferral also beside slow machines: 20 ms; 12 ms | 0.944; 0.947 |
| That, with a pause of 100 ms after each late commit | 0.947 |
| **None beside a slow machine** | 0.950. One seed of 24, with a share near 0.5, makes the difference. |

Not built: the leader could defer its own sync instead, but each commit would then wait for both followers.

## Polling the gateways in turns

A gateway's calls wait for the next round, but each packet woke the leader. Those connections now share the [clients' poller](cheap-requests.md). One leader with 12 gateways and 3,200 packets/s:

| Per second | Turns | Wake-ups | CPU, ms |
| --- | --- | --- | --- |
| Before, two runs | 2,001; 1,893 | 2,536; 2,367 | 292; 287 |
| **Polled in turns**, one run | 1,620 | 2,059 | 263 |
| Also polled in every turn of the loop, two runs | 1,182; 1,243 | 1,898; 2,038 | 256; 278 |

The local p50 was 13.1 and 13.2 ms in the first two adjacent runs. The load average then rose to 300, so the last variant's latency is unknown, and it was not kept. A call that could be answered at once,
such as a session read, waits up to 2 ms on a leader with over 1,000 such packets per second.

## The budgets

`TestPacketRatesStayWithinTheirBudgets` counts the messages and the bare acknowledgements that they imply, but no keepalives, in three regions with one replica per node. Its leaders are
saturated, with rounds of about 6 ms. These are the busiest nodes without a part in the coordinator.

| Packets/s at `e14079b0`; now | 4 shards | 32 shards | Target |
| --- | --- | --- | --- |
| Idle gateway | 18; **18** | 8; **17** | 100 |
| Idle follower | 247; 203 | 299; 234 | 100, **missed** |
| Idle leader | 368; 334 | 451; 389 | 100, **missed** |
| Follower at peak, mostly by the hub | 1,674; **454** | 1,839; **511** | 600. **Missed** with rounds of 4 ms, as above. |

## What stands in the way

- **Failure detection.** A campaign after 170 ms that tolerates a stall of 130 ms needs a heartbeat every 40 ms, and TCP answers each. That is 50 packets/s for a follower and 100 for a leader, which
  also has 40 for each other region. Slower heartbeats for an idle group would delay its first failover.
- **Witnesses.** Their 250 ms are a [guarantee](../docs/guarantees.md), and cost a follower 140 packets/s with the acknowledgements. An idle disk's position changes with every region's cut, so
  announcing only changes saves little.
- Authenticated datagrams would halve both, to about 100 for an idle follower. They need a fallback where UDP is blocked, and would save a leader at peak under 3% of its packets. They were not built.
- A longer tick when idle would save about 1% of a core, and nothing at peak. The measure of lateness and the budgets of background work count in ticks.

## The rules in full

**Batching.** Messages and syncs cost far more than the payments in them. A shard therefore proposes about one Raft entry per millisecond
at most, or one per 3 to 6 ms on one core, with everything that has arrived. All groups of a node share one write-ahead log, and
everything for one peer goes in one envelope.

**One-core machines.** Packets are a leader's main cost there. It tells SDK clients [how often to send](client-pace.md), and its other messages to a follower wait for the next Raft message.
From 68% of its core, it is increasingly **saturated**, and saves packets on what no local payment waits for. At 78%, it answers the hub after 15 ms, sends to each other region every 90 ms,
lets a default read from another node wait up to 40 ms for a write, and lengthens its rounds to 7 ms. A saturated leader also sends a round at once only to its faster follower.
The other gets up to 20 ms of rounds together, or at once if a commit is late.
