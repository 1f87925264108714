# 600,000 payments/s, and 400 million accounts

## Questions

Only separate one-core machines have the costs of packets and of busy hosts, and only many of them have the memory.

1. Do 300 machines clear 600,000 payments/s from 50 SDK clients per region on time, and what breaks first above that? That needs the 300 machines, but only a few million accounts.
2. Do 750 machines hold 400,000,000 accounts at 300,000/s, through a step to 600,000/s, lost machines and a partition? How long after a heal at an agreed time do the regions agree?
3. What are the fleet's figures on the final code, as medians of three runs, and those of the targets that no run has covered? That needs the 120 and 160 machines of the targets, and is in [where the time goes](where-the-time-goes.md#the-fleet-at-the-release).

**At most 500 machines were available, so the second question was asked of three of the five regions,** at their share of the rate. No run below had a violation or an unknown outcome. In each, a generator lagged, so **every report is invalid**.
None had audits or an archive.

## 300 machines

Five regions had 16 shards on 48 nodes each, and 18, 18, 12, 7 and 5 gateways. Of 36 generators with four cores, the 20 that passed the test of their timers were kept. The hosts took 7 to 11% of the median follower's core, and 28 to 39% at the 90th percentile.

| Clients per region | Offered/s | Accounts, seconds | Confirmed/s | `on_time_share` | Local p50 / p99, ms | Busy: leader, gateway | A gateway's packets/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50 | 300,000 | 40 million, 25 | 293,000 | 0.687 | 24 / 97 | 62%, 61% | 7,400 |
| 50 | 300,000 | 40 million, 185 | 291,000 | 0.580 | 28 / 91 | 53%, 58% | 6,500 |
| 50 | 600,000 | 4 million, 15 | 567,000 | 0.198 | 47 / 5,100 | 64%, 67% | 7,700 |
| 1 | 600,000 | 4 million, 15 | 580,000 | 0.904 | 16 / 129 | 63%, idle | |
| 1 | 900,000 | 4 million, 15 | 741,000 | 0.473 | 33 / 14,900 | 70%, idle | |

The first two rows had the experiments below. The report of a sixth run, 50 clients without gateways, was lost with the machines.

**With 50 clients, the gateways break first, at half of the target's rate.** Where there are about as many gateways as shards, a client has a stream to nearly all, so each gateway has up to 50 busy streams. Their packets take
35 to 38% of its core, twice its own work, and reach the [host's quota](stalls.md#the-causes). The gateway then asks for longer intervals, and the median payment waits 5 to 8 ms in its client, before two more intervals.

**With one client, the leaders of the two busiest regions break, between 600,000 and 900,000/s.** Those regions had 0.30 and 0.34 of their local payments on time, and the smallest 0.89. A leader then applies 56,000 payments/s, 17,000 of them local.
The late payments waited for a round (35%), or in the client (38%). The backlog drained after the load, and nothing was lost. At 600,000/s, 240 machines had 0.90 on time for 15 s, where an earlier release had 0.945 on 965, with ten times the accounts.

### What was tried

"Experiment: route groups of shards to the same gateways" gives a group of shards k gateways, so that a client needs only one per group. "Experiment: lengthen a gateway's interval at a lower utilization" moves the range
over which the interval grows from 0 to 20 ms. The variants alternated in windows of 15 s, in the second row's run.

| k | Utilization range | `on_time_share` of its two windows | Mean |
| --- | --- | --- | --- |
| No groups | 0.45 to 0.95, as released | 0.607, 0.589 | 0.60 |
| 4 | 0.45 to 0.95 | 0.507, 0.720 | 0.61 |
| 4 | 0.3 to 0.8 | 0.665, 0.503 | 0.58 |
| 4 | 0.2 to 0.7 | 0.588, 0.584 | 0.59 |
| 2 | 0.3 to 0.8 | 0.507, 0.672 | 0.59 |
| 7 | 0.3 to 0.8 | 0.502, 0.586 | 0.54 |

- **Wrong guess: groups cut a gateway's packets to a third,** from 50 clients and one leader to 12 clients and four leaders. The interval follows the utilization, so the clients send more often, and the packets stay. In the simulator's model, at 100,000/s in
  one region, all variants collapsed, with a p50 of 864 ms without groups and 239 ms with k = 4. Neither experiment was kept.
- **The hosts have a cycle of one minute.** Over six minutes, idle phases included, the mean steal time of 299 machines went between 6 to 8% and 11 to 15% once a minute. The share followed a cycle of that length in all regions at once, between 0.43 and 0.73.
  A variant's two windows were 90 s apart, so their mean cancels most of it. Runs of 30 s depend on their phase, and the cycle may be why both [earlier runs of 60 s](payee-slices.md#at-full-size) were worst in the same half.
- **Kept: a client counts as heavy by its rate per shard.** The SDK went to the leaders from 6,000 operations/s, which fills batches for 4 shards and not for 16. At 600,000/s, all clients of the two busiest regions would have gone there.
  The limit is now 1,500 per shard. Its gain by itself was to come from the lost run, and is not measured.

### More gateways

Three regions of a noisier set had 20 shards each, and 80, 80 and 60 gateways: 400 machines, or 592 for five regions. Their 50 clients had 0.64 to 0.77 on time per 5 s at 240,000/s, and 0.63 to 0.74 at 480,000/s, their share of 600,000.

The gateways were then 54% idle, with 3,600 packets/s, and the share no longer depended on the rate. But the network to the gateway took 7.2 ms at the median, twice that of the fleet, and caused 53% of the late payments.
The likely cause is the 17 generators, each with nine clients and over 40,000 packets/s by the gateways' counts: in the next run they were 60 to 68% busy at 30,000. **So this run bounds the product from below,** and a machine per client was not available.

## 400 million accounts, with the step and faults

Each of the three regions had 42 shards on 129 nodes, and there were 27, 27 and 20 gateways: 461 machines. Opening the accounts took about 350 s, after 170 s in which each generator drew the accounts that it would record.
50 clients per region then sent 112,800,000 payments in 290 s. The hosts took 13% of the median follower's core, 40% at the 90th percentile, and 21% of the median gateway's.

The partition was switched on the machines: each routed the other side's addresses into a device that drops packets, and removed those routes at an agreed time. The one machine that was checked did so 15 ms late.

| Second | Offered/s | Event | `on_time_share` | The median generator's local p50, ms |
| --- | --- | --- | --- | --- |
| 0 to 60 | 240,000 | Three replicas' machines and a gateway are destroyed at about 30 | 0.53 | 24 to 33 |
| 60 to 240 | 480,000 | `ap` is cut off from 74. Four more machines are destroyed at about 125. | 0.21 | 39 to 46 |
| 240 to 259 | 240,000 | Still cut off | 0.55 | 27 |
| 260 to 265 | 240,000 | The heal, at 259 | 0.47 | 31 |
| 265 to 290 | 240,000 | The history is copied | 0.43 | 32 |

The rate held throughout, no shard went 300 ms without a confirmation, and the slowest answer took 6.5 s. Debits that needed rights across the partition were refused, 0.9% of all payments. None was refused that way later than 1 s after the heal.

| Stage of a local payment | p50, ms | p99, ms | The cause of this share of the late ones |
| --- | --- | --- | --- |
| The client, mostly its interval | 7.2 | 28 | 20% |
| The network to the gateway and back | 9.4 | 65 | 39% |
| The gateway's interval | 2.1 | 26 | 3% |
| The network to the leader and back | 4.9 | 42 | 20% |
| The wait for a round, with the payee's lookup | 3.5 | 31 | 13% |
| Replication and the sync | 2.9 | 19 | 3% |
| All, against a limit of 6.4 | 40 | 137 | |

| Percent of the core: median / 90th percentile / worst | 126 leaders | 251 followers | 74 gateways |
| --- | --- | --- | --- |
| Computing, in the process | 21 / 23 / 27 | 14 / 17 / 22 | 18 / 19 / 21 |
| Its system calls | 8 / 9 / 9 | 7 / 8 / 11 | 8 / 8 / 9 |
| Sending: the tunnel and the kernel's other work | 24 / 27 / 31 | 19 / 24 / 33 | 41 / 44 / 46 |
| Waiting for the disk | 3 / 3 / 7 | 4 / 5 / 15 | 0 |
| Taken by the host | 5 / 13 / 30 | 13 / 40 / 67 | 21 / 30 / 51 |
| Idle | 39 / 47 / 63 | 40 / 53 / 63 | 13 / 19 / 26 |
| Late local payments of its shard or its clients, % | 71 / 77 / 89 | | 73 / 78 / 82 |

There is no tail here: all gateways are over their quota, with 8,000 packets/s. The accounts' memory takes 630 of the 750 machines, which leaves too few for gateways.

### The heal

A separate client deposited into a new account in each region 1.4 s before the heal, and polled the other side for it, with a new TLS connection each time. A region applies another's postings in whole cuts, so it then has all earlier ones.

| Seconds after the heal | |
| --- | --- |
| `ap`'s deposit is read in `eu`; in `us` | 2.0; 2.5 |
| `eu`'s is read in `ap`; that of `us` | 2.9; **5.3** |
| `bench` sees no shard lag by over 2 s | 3.3 |
| The history is complete | 56 |

So the brief's 5 s held by the nodes' lag, and **were missed by 0.3 s in one of four directions** by the client. That poll had a timeout of 3 s on saturated gateways, one of which was destroyed, and its attempts were not recorded. So a single
timeout may explain it. After the load, the first round of audits was equal and took 15.2 s, which [is their pace](../docs/benchmarking.md#convergence).

### What broke

- **A leader ran out of memory during the import,** thrashed for six minutes, and was killed by the kernel. Its shard went on with two replicas. **Wrong guess: the payee table,** which had half of the memory. The [likely cause](payee-slices.md) is a ballast that became resident.
- **No destroyed replica was re-created,** although spares were idle. A spare must keep a tenth of its file system free, and these report 258 GB, of which a quota allows 44. The reserve is now a tenth of the usable size.
- **Slow machines had taken spares first:** five of the nine had a shard at the end. Two were in one group, which had moved before the import. That is as designed, but leaves a dead node's zone without one. Not changed.
- `status` called 365 nodes slow during the import, when their own work had exhausted the hosts' quota. Not changed.
- `bench` needed 29 GiB and ten minutes to verify and check the record.

## What stands in the way

A payment from one of many batching clients waits for three intervals in a row, the client's, the gateway's and the round, and each is as long as its machine's packets demand. Here a packet takes 50 µs of the core in the tunnel alone, and a machine is throttled
at about 60% of it. With 50 clients, that needs four gateways per shard for their packets alone: about 590 machines for 600,000/s, and 1,250 with the 42 shards of 400 million accounts. Whether those reach 0.97 is unmeasured.
Not built: clients that send to two or three gateways each, with the gateways of a zone exchanging their batches, which adds a hop.
