# Fair admission

## Problem

A payroll with 40,000 transfers outstanding took the other payments of its region from 1.000 to 0.22 on time, and an import to 0.80. Every queue between a client and its
commit was first in, first out, and [admission](overload.md) let them grow to 200 ms before it rejected whoever came next. The goal: the others lose at most 0.01, and the batch
keeps 80% of its speed. **The first is met in the simulator and nearly on real cores. The second is not met reliably.**

## Options

| Option | Why not |
| --- | --- |
| A window per client at the node that it calls | That node cannot tell a write that uses the leader from one that waits for another region, and each gateway would grant a window of its own. |
| A fixed window at the leader | A write costs 10 µs on one machine, and 200 µs in the overload test. |
| A fixed latency target | A slow disk would keep the window at its minimum for no gain. |
| **Queues per client at the leader, and a window that adds a fixed delay to the base latency** | |

The event loop's inbox takes its clients in turn too, 64 requests at a time. The node's limit on calls in flight stays, since no leader sees an overload of a gateway's CPU or of reads, and unary calls
wait for it. It now rejects only the clients that have an equal part of it, and its second target of 120 ms is gone, as is the proposer's own limit.

## The delay that the window adds

`TestPayrollDelaysOnlyItself`: two regions of one-core machines with the simulator's costs, two shards, 8,000 transfers outstanding. Each cell is the others' share on time in both regions, and the batch's thousands of transfers/s.

| Delay | At the leaders | Through followers | Through gateways |
| --- | --- | --- | --- |
| **3 ms** | 1.000, 29 | 1.000, 27 | 1.000, 34 |
| 5 ms | 0.997, 33 | 1.000, 29 | 1.000, 37 |
| 8 ms | 0.913, 44 | 0.981, 48 | 0.961, 59 |
| Unlimited | 0.454, 60 | 0.440, 72 | 0.439, 72 |

The delay was then at least half the base latency. Once gateways sent [unaligned batches](gateway-batches.md), their route had 0.983 at 45,000/s, and 0.985 with 2 ms. With a quarter of the base latency, the three
routes have 1.000, 1.000 and 0.995, at 29,000, 26,000 and 43,000/s.

Real processes, before that change: one region of three one-core nodes, 5,000 transfers/s beside the payroll. The other cores of the machine were saturated, and the speed of a core varied by a third between runs.

| Code | Others on time | Batch, thousands/s |
| --- | --- | --- |
| Before | 0.141, 0.261 | 318, 271 |
| 1 ms | 0.976 | 158 |
| 2 ms | 0.982, 0.966 | 205, 184 |
| **3 ms** | 0.984, 0.966, 0.991, 0.971, 0.981 | 285, 163, 184, 166, 205 |
| 4 ms | 0.963, 0.965, 0.929, 0.969 | 204, 226, 236, 244 |
| 8 ms | 0.786 | 247 |
| Before, with a second region | 0.604 | 281 |
| **3 ms**, with a second region | 0.985 | 289 |

Alone, the payroll confirmed 350,000, 286,000 and 318,000/s before, and 262,000, 293,000 and 312,000/s after, in alternation.
An import of 2,000,000 accounts took 7.6 s before and 7.2 s after, alone. Beside the transfers it took 9.3 and 11.2 s, and they had 0.595 and 0.969.

## What failed

- **The node's limit counted the wait in the leader's queue.** It then rejected a batch that delayed nobody. In the simulator, a client that retried at once filled the core with rejections, and the
  others had 0.82 to 0.87. Replies now state that wait, and the limit leaves it out.
- **Clients without a backlog starved the queue.** They may fill four windows, and the queue was released only below one. With 3,072 clients of one write each and two entries in flight, 545 clients had no write
  applied in 400 commits of `TestClientsWithoutABacklogDoNotStarveTheQueue`. A freeze could wait in the same way. Each commit now releases as many writes as bypassed the queue before it, at most one per waiting client.
- **Half a window per round**, so that two entries overlap. The batch fell to 23,000 to 25,000/s at 3 ms, also when a released write could start its round early.

## A batch alone

The runs above had one client. On 60 one-core replicas with stalls of 10 to 70 ms, opening 40 million accounts took 193 s, against 96 to 122 s at `74d0812`. A trace of the window showed why:

- Any client whose queue was empty while another's was not counted as light. A batch on several connections therefore got the delay of 3 ms.
- One stall halved the window, which then grew by a quarter per period. One period without a waiting write halved its distance to 512.
- At a window of 128, the queue reached 32,768 writes or 500 ms. After the rejections, the SDK sent little for seconds, which caused the p99 of 3 s.

A client is now light only if it stays far below the largest one for 150 ms, twice within a second. Without such a client, the window doubles up to a delay of 60 ms, and shrinks only after 250 ms
without a commit below that. The queue holds 65,536 writes. These parts were not measured apart.

`bulk` with eight clients for 4 s, on one region of six nodes, each pinned to one core, and two shards. The versions alternated. The load average was 130 to 340. Two more runs found their ports taken.

| Setup | Code | Thousands/s | p99, s |
| --- | --- | --- | --- |
| Alone | `74d0812` | 365, 358, 355 | 0.19, 0.27, 0.22 |
| | Before | 123, 143, 115 | 2.9, 2.6, 2.8 |
| | **After** | 277, 307, 304 | 0.74, 0.51, 0.28 |
| Every node slowed by 30%, which `74d0812` cannot inject | Before | 31, 26 | 5.3, 6.0 |
| | **After** | 215, 249, 284 | 0.62, 0.26, 0.31 |
| `payroll` with one client, beside 5,000 transfers/s | Before | 90, the others 0.997 on time | 3.2 |
| | **After** | 121, the others 0.992 on time | 2.9 |

Alone, 15% are still missing. The run at 304,000/s queued no write, so the window is not the cause there. Two of the six runs alone still had over 10,000 rejections.
In `TestStallsDoNotShrinkTheWindowWithoutALightClient`, the leader's utilization rose from 0.27 to 0.82 for a batch, and from 0.47 to 0.78 for 6,000 equal clients.
`TestPayrollDelaysOnlyItself` has 1.000 on all three routes, at 28,000, 27,000 and 48,000/s.

| What failed | Result |
| --- | --- |
| A client is light from one write | The first writes of a batch shrank the window to 128 for a second: 125,000 to 188,000/s. |
| The window doubles while a light client is not yet confirmed | 0.94 on time through gateways, after one period at 1,024. |
| The base latency starts at its first sample instead of 0 | It was suspected of that 0.94, and made no difference. It was dropped. |

## The batch's own speed

`TestMeasurePayroll -hard-case.seed` runs the simulated payroll of 8,000 for 2 s, beside the other clients and alone. Cells have seeds 1 to 3.

| Route | The others on time | Batch beside them, thousands/s | Alone | Share of its speed (target 80%) |
| --- | --- | --- | --- | --- |
| At the leaders | 0.999, 0.999, **0.928** | 32, 33, 35 | 52, 55, 54 | 59 to 65% |
| Through gateways | 0.995, 0.997, **0.982** | 45, 49, 47 | 68, 75, 66 | 66 to 71% |

So the speed is **missed**. At the leaders in seed 3, all late payments were within 0.7 s of a handover, probably because a new leader needs 300 ms to confirm a light client, and widens its window meanwhile.
The model cannot run a batch of 40,000: its client never recovers from a rejection, as the SDK does.

## What stands in the way

- Beside light clients, a batch of 40,000 outstanding writes still waits 500 ms and is rejected, and its SDK then slows down more than the leader needs.
- A shard is busy for about the added delay in each commit, so its utilization is near delay / (base latency + delay). Where packets make the base latency 6 ms or more, 80% needs a delay that makes payments late.
- About 2% of the payments were late even at 1 ms. In a trace of 5 s, eight of the ten gaps of over 9 ms between two reads from the network were in a garbage collection, of which the batch causes three per second.
- Nothing slows a batch for another region. With a second region whose three nodes shared one core, its payments had 0.73, against 0.17 before.
- Reads are taken in turn by the event loop, but have no window at the leader. JSON and unary calls wait for the node's limit in order of arrival.

## A batch of transactions

A [transaction](transactions.md) proposes nothing when it is served, so the window released a whole batch at once, and the decisions then bypassed it. Beside 100,000 transactions on real processes,
the leaders started 182,000 attempts and released 45,000 abandoned reservations, and another client's transfers took up to 1.7 s.

Counting a transaction in the same window would deadlock with its own reservations. So transactions have a fixed window of their own, with the same queues per client. One leaves it at its answer, or after 100 ms, since a sweep
waits for other regions. The table is from the payroll's run above with two payers, before that window. Each cell is the others' share on time, and the batch's transactions/s.

| Outstanding per shard | At the leaders | Through gateways |
| --- | --- | --- |
| 64 | 1.000, 5,100 | 1.000, 3,900 |
| **128** | 1.000, 7,300 | 0.993, 6,400 |
| 256 | 0.928, 8,600 | 0.963, 7,900 |
| 512 | 0.949, 8,500 | 0.906, 8,800 |
| 4,000 | 0.910, 5,200 | 0.794, 5,700 |
| 15,000 | 0.794, 5,500 | 0.700, 6,500 |
| 512, with a window of 128 | 0.985, 8,100 | 0.986, 7,700 |
| 4,000, with that window | 0.998, 4,300 | 0.991, 4,500 |
| 15,000, with that window | 0.983, 5,500 | 0.913, 5,500 |

From 4,000 on, the queue exceeds 500 ms and rejects, after which the test's client sends less. The goal of 0.99 is missed in four of those six runs.

On real processes of three regions, which shared four cores of a loaded machine, 60,000 transactions took 7.6, 8.7 and 8.7 s before, and 8.0, 8.5 and 10.3 s after, in alternation. The slowest transfer of another client
took 409, 745 and 1,205 ms before, and 230, 228 and 209 ms after.

## The rules in full

**Overload.** Every queue is bounded, and each connection is a **client** with an equal share, so a batch delays only itself.

1. A leader keeps at most a **window** of writes proposed. The rest wait in one queue per client, from whichever node or gateway they came, and are served in turn.
   A client without a backlog does not wait, unless four windows are proposed. If such clients fill the window, the queues still get a write for each of theirs, up to one per client and commit.
   While light clients write beside a batch, the window adds about 3 ms to a commit. Otherwise it adds up to 60 ms, and stalls do not shrink it. A client is light if it has under a quarter
   of the outstanding writes of the largest one, and under 512. A client whose oldest write has waited 500 ms is rejected with a retry delay.
2. The event loop also takes its clients' requests in turn.
3. A node lowers its limit on requests in flight while four in five local writes take over 200 ms outside those queues. At the limit, it rejects the clients that have an equal part of it.
   JSON requests and unary calls cost as many packets to reject as to execute, so they first queue for up to three quarters of their timeout. One that the queue
   cannot serve in time is rejected on arrival, before its token is checked.
4. TLS handshakes get the time that requests leave, and all that clients make a node hold has a [limit](../docs/api.md#limits) ([journal](connection-overload.md)).

Up to 512 freezes in flight bypass the limit, and at most 4,096 uncommitted ones are admitted. Neither they nor reads that wait can take all slots from other writes.
