# Where the time goes

The main job is `peak`: 60,000 payments/s with their default reads, in five regions with round trips of 80 to 250 ms, on 40,000,000 accounts. Its figure is `on_time_share`.
One machine cannot show it, because a packet is cheap there. So these runs used virtual machines with one core and 4 GiB, TLS, and a network that is tunnelled in user space on the same core.
No run had a violation. A star marks a report that is invalid because a generator lagged.

## The limit

| Figure | Limit | How it was counted |
| --- | --- | --- |
| `on_time_share` | 0.988 | The rest must [borrow](rights-placement.md) |
| Local payment, directly | 4.5 ms | Two round trips of 1.9 ms, and a sync of 0.7 ms |
| Local payment, through a gateway | 6.4 ms | One more round trip |
| All payments, p99 | 255 ms | The longest round trip and a commit |
| Read | 6 ms, or 8 through a gateway | Round trips to the leader, the other leaders and their quorums |
| The processes' CPU time per payment | 45 µs | Their cost in `bulk` |
| A gateway's machine at 2,000 requests/s | 41% busy | An echo server with the same requests |

## The starting point: `74d0812`

Sixty machines, four shards per region, one run each. Cells with three figures are the median, the 90th percentile and the worst.

| One SDK client per region | A tenth of the hosts take over 20% of the core; 120 s | A quarter do; 4,000,000 accounts, 20 s |
| --- | --- | --- |
| `on_time_share` | 0.970 | 0.922 |
| Local payment, p50 / p99 | 11.2 / 37 ms | 12.2 / 65 ms |
| Read, p50 / p99 | 58 / 109 ms | 69 / 211 ms |
| Late payments of a shard | 3.4 / 6.9 / 7.6% | 3.9 / 16.7 / 38.8% |
| A leader: process, system calls, tunnel and kernel, disk, host, idle | 20, 5, 18, 3, 3, 50% | 22, 5, 22, 3, 3, 48% |
| A follower | 12, 5, 21, 3, 6, 51% | 11, 5, 22, 3, 8, 45% |

The second set was pushed to its limits:

| Load | Confirmed/s | `on_time_share` |
| --- | --- | --- |
| 120,000/s; 180,000/s | 116,900; 168,300 | 0.782\*; 0.571\* |
| `bulk` | 453,000 | |
| 16, 64 and 200 SDK clients per region | 58,600; 58,500; 48,400 | 0.746\*; 0.275\*; **0.036**\* |
| JSON at 6,000/s; 20,000/s | 5,900; **9,800** | 0.759; 0.087\* |
| Unary gRPC at 12,000/s | 11,700 | 0.774 |

Many clients were the largest gap, so [gateways](gateway-role.md) came first.

## The fleet at full size: `93c5f470`

120 machines: 12 replica nodes per region, and 17, 17, 12, 8 and 6 gateways, by the regions' loads. Each region has 200 clients, on 15 generators of 4 cores in all. Each generator had passed a test of its timers,
but one or more still lagged in every run. The hosts took 4% of the median machine's core, 15% at the 90th percentile and 45% at worst. The runs lasted 45 s, one each, on the same accounts.

| | SDK | Unary gRPC | JSON, HTTP/2 | JSON, HTTP/1.1, pools of 32 | Limit |
| --- | --- | --- | --- | --- | --- |
| `on_time_share` | **0.901**\* | **0.913**\* | **0.866**\* | **0.774**\* | 0.988 |
| The regions whose generators did not lag | 0.889 to 0.939 | 0.911 to 0.950 | 0.870 to 0.913 | 0.795, 0.941 | |
| Local payment, p50 / p99, ms | 17.6 / 64 | 17.1 / 54 | 18.3 / 67 | 20.0 / 166 | 6.4 |
| Read, p50 / p99, ms | 62 / 146 | 54 / 126 | 60 / 154 | 60 / 215 | 8 |
| Median gateway: busy, packets/s | 44%, 3,200 | 48%, 6,500 | 49%, 7,600 | 55%, 8,900 | 41% |

Opening the accounts took 138 s, and the regions agreed 1.7 to 4.7 s after the load. The rest of this section is the gRPC run, in which all payments had a p99 of 570 ms. A payment cost 362 µs in the processes, and 911 µs on their machines.

| Stage of a local payment | p50, ms | p99, ms | The cause of this share of the late ones |
| --- | --- | --- | --- |
| The client | 0.4 | 3.0 | 1% |
| The network to the gateway and back, with the wait until it reads | 3.4 | 23.4 | 33% |
| The gateway's interval | 4.3 | 10.7 | 4% |
| The network to the leader and back, with the waits until both read | 2.9 | 24.9 | 44% |
| The wait for a round | 2.3 | 7.6 | 6% |
| Replication and the sync | 2.4 | 12.2 | 11% |
| The reply | 0.1 | 0.8 | 0% |

A read spends 38 of its 54 ms in the credit barrier.

| Percent of the core: median / 90th percentile / worst | 20 leaders | 40 followers | 60 gateways |
| --- | --- | --- | --- |
| Computing, in the process | 21 / 23 / 24 | 13 / 17 / 18 | 11 / 13 / 17 |
| Its system calls | 7 / 8 / 8 | 5 / 7 / 9 | 5 / 6 / 7 |
| Sending: the tunnel and the kernel's other work | 30 / 35 / 37 | 24 / 29 / 36 | 32 / 37 / 43 |
| Waiting for the disk | 2 / 4 / 4 | 4 / 5 / 5 | 0 |
| Taken by the host | 3 / 9 / 11 | 3 / 16 / 27 | 3 / 11 / 25 |
| Idle | 33 / 46 / 54 | 48 / 61 / 63 | 49 / 72 / 79 |
| Packets per second | 3,190 / 4,060 / 4,090 | 2,080 / 2,410 / 3,030 | 6,460 / 7,430 / 7,880 |
| Late local payments of its shard or its clients, % | 5.3 / 13.5 / 16.4 | | 7.2 / 14.3 / 39.7 |

### Why the last were last

- **A typical payment waits** for two timers, 6.6 of its 17 ms. That leaves 13 ms for a stall. Shorter timers [did not help](gateway-batches.md), since they cost packets.
- **A late one waited for a machine.** Three quarters lost their time while a gateway, a leader or a generator did not read its socket. The two worst gateways, with 40 and 32% late, lost 21 and 13% of their cores.
- **The tail is broad.** The gateways that lost under 5% still had 7% late, so avoiding the slowest is not enough.
- **Every other second is late.** The tunnel probes all peers every 2 s, which [grows with the network](one-commit.md#what-went-wrong). Seconds alternated between 0.94 and 0.88 on these 135 machines, and did not on 70.
- **Sending is over half of all work,** in every role.

## Other sets of machines

The sets differ more than any change does.

| Machines; the share of hosts that took over 20% | Commit | Clients per region | `on_time_share` |
| --- | --- | --- | --- |
| Two regions at 40,000/s, 58 machines; 3% | With the variants of the batches | 200, gRPC | 0.941 |
| Five regions, 2,000,000 accounts; 5 to 12% | `a93a4d1e` | 200: gRPC; HTTP/2; SDK | 0.839\*; 0.850\*; 0.858 |
| | | 200, HTTP/1.1 with unbounded pools | 0.684\*; another run was ended before its report |
| | | 4, SDK | 0.932 |
| Five regions; 23%, the **very noisy set** | `a337a556` | 200, gRPC, 40,000,000 accounts; 1,000,000 | 0.622\*; 0.681\* |
| | | The same, following health checks; ignoring them | 0.571\*; 0.382\* |
| | | 200, SDK, [by the number of sets](gateway-sets.md#on-separate-machines) | 0.374\* to 0.666\* |
| Its 60 replica nodes alone, alternating, 1,000,000 accounts, 15 s | `74d0812` | 1, SDK | 0.963, 0.963, 0.968 |
| | `a337a556` | 1, SDK | 0.934\*, 0.970, 0.975, and a fourth run of 0.946 |

With unbounded pools, two or three generators in each run fell into opening connections, and lagged by seconds. The others' clients kept their rate.

**The same machines that give one client 0.97 give the fleet 0.67.** With one client, a payment needs one leader, which is the best of three machines and half busy: the leaders lost 2 to 3% of their cores and the followers 7 to 12%.
The fleet needs nearly every gateway, of which a third lost over 15% there, and its leaders are 65% busy. At most a quarter of the gateways can be withdrawn, and only while the others have room.

## What stands in the way

On these machines 0.98 needs fewer than 0.8% of the local payments to be late. The best region with gateways had 2.3%, and only six gateways. [A later study](stalls.md) found the cause of the stalls, and that more gateways gain nothing. These were the ideas:

1. [The hub](hub.md), which takes the proxies' packets from the followers, and lets them share machines. That would free about 20 machines for gateways.
2. A leader's and a follower's fixed cost, and the three packets per request of JSON clients.
3. Sending a write through two gateways at once. It would hide a gateway's stall, for half as many requests more.
4. More gateways for HTTP/1.1, for which the target allows 160 machines.

Not measured on separate machines: 2,000 clients in a region, and the loss of a gateway at the peak. The generators' gRPC and HTTP/2 client is `bench`'s own, which sends no pings to size its window.
On loopback, a default grpc-go client needed [2.4 segments per request](cheap-requests.md).

## One client per region, with the hub

Sixty machines of a quiet set, four shards, 8 generators, no archive. The hosts took 1 to 2% of the median machine's core, and 9 to 19% of a follower's at the 90th percentile.

| 2,000,000 accounts, 25 s, alternating | `on_time_share` at 60,000/s | Read p50 / p99, ms | Busy: leader, follower |
| --- | --- | --- | --- |
| `e14079b0` | 0.985, 0.985; in the first run only part of the load was reported | 54 / 86 to 89 | 40 to 44%, 34 to 36% |
| `24307259`, with [the hub](hub.md) | 0.983, 0.984, 0.979 | 32 to 36 / 69 to 98 | 44 to 46%, 24 to 26% |

So the hub takes a third off a read and off a follower, and gives the leader back the traffic with other regions. That commit had 0.959 at 120,000/s and 0.889\* at 180,000/s, in one run each.

| `636170e5`, 40,000,000 accounts, 30 s | 120,000/s | 180,000/s, three runs | Limit |
| --- | --- | --- | --- |
| `on_time_share` | 0.978 | 0.935, 0.929, 0.860 | 0.988 |
| Local payment, p50 / p99, ms | 11.7 / 30 | 14.4 / 104, 15.2 / 164, 15.6 / 547 | 4.5 |
| Read, p50 / p99, ms | 38 / 88 | 54 / 138, 54 / 146, 64 / 234 | 6 |
| Seconds from the last outcome to equal audits | 1.9 | **8.1**, 2.1, 2.2 | |

The second run at 180,000/s, which cost 93 µs per payment in the processes:

| Percent of the core: median / 90th percentile / worst | 20 leaders | 40 followers |
| --- | --- | --- |
| Computing, in the process | 31 / 37 / 39 | 13 / 20 / 26 |
| Its system calls | 8 / 9 / 11 | 6 / 9 / 10 |
| Sending: the tunnel and the kernel's other work | 21 / 25 / 26 | 11 / 17 / 23 |
| Waiting for the disk | 2 / 3 / 3 | 3 / 4 / 7 |
| Taken by the host | 2 / 3 / 11 | 2 / 19 / 54 |
| Idle | 34 / 43 / 45 | 58 / 70 / 72 |
| Late local payments of its shard, % | 1.8 / 7.7 / 23.9 | |

The last shards had more work: the three busier regions had 0.90 to 0.95 of their local payments on time, and the other two over 0.99. Their leaders are at the [host's quota](stalls.md#the-causes). Of the late payments, 47% waited until a leader or
a generator read its socket, and 29% for a round.

### Faults at the peak

`d3fab623` at 60,000/s with 40,000,000 accounts, in two runs. A generator lagged in both, and neither had a violation. Shares are those of all regions, in 5 s windows.

| Second | Event | `on_time_share` |
| --- | --- | --- |
| 0 to 25 | The accounts have just been opened | 0.93 to 0.95 |
| 25 to 65 | A zone of every region is cut off | 0.87 to 0.91 |
| 65 to 105 | It is back. Its 20 replicas each install a snapshot. | 0.85, then 0.92 to 0.97 |
| 105 | The second busiest region is killed, and starts 2 s later | 0.71, 0.61, 0.77, 0.80, 0.945, 0.977 |
| 135 to 180 | No fault | 0.93 to 0.97 |
| 180 to 310 | The busiest region's nodes restart, 9 s apart. Each loads for 9 to 25 s. | 0.91 to 0.99 |

In the second run, the second busiest region was isolated for 597 s. The periods of 30 s had 0.94 to 0.98 before and during that. The seconds after the heal had 0.85, 0.87, 0.75, 0.85 and 0.84, and the 5 s windows then 0.92 to 0.97.
The lag was under 2 s after 3.5 s, and the history complete after 127 s. The earlier release's 0.74 was on other machines, with a split in three, so no gain is shown.

**Unexplained:** equal audits took 10 and 30 s after these two loads, 14 s after the [split](split.md#at-full-size) and 8 s after one run above, against about 2 s otherwise. The figure includes the audits, which are background work.
No run has separated their time from that of the balances. By the code, they can account for all of it: an audit that gets no idle time ends at half of its timeout, which is 15 s in `bench`. The first round starts at the last
outcome, before the regions can agree, so the figure is two rounds. It then shows only that the balances agreed when the second started. `convergence_audit_seconds` now reports that round's duration.

## The fleet, with the hub

`f361cb34` on another 120 machines, in the same layout, with 18 generators and 40,000,000 accounts, for 30 s. Unary gRPC had 0.892 and 0.855 on time, in two valid runs. The SDK had 0.893\*, and JSON over HTTP/2 0.845\*.
The first gRPC run, in which a payment cost 371 µs in the processes:

| Stage of a local payment | p50, ms | p99, ms | The cause of this share of the late ones |
| --- | --- | --- | --- |
| The client | 0.4 | 2 | 0% |
| The network to the gateway and back | 3.5 | 12 | 9% |
| The gateway's interval | 4.3 | 11 | 6% |
| The network to the leader and back, with the waits until both read | 4.1 | 34 | **59%** |
| The wait for a round | 2.4 | 10 | 9% |
| Replication and the sync | 2.7 | 19 | 16% |
| All, against a limit of 6.4 | 18.6 | 63 | |

| Percent of the core: median / 90th percentile / worst | 20 leaders | 40 followers | 60 gateways |
| --- | --- | --- | --- |
| Computing, in the process | 21 / 22 / 25 | 11 / 14 / 18 | 12 / 15 / 18 |
| Its system calls | 8 / 9 / 10 | 6 / 8 / 10 | 5 / 6 / 6 |
| Sending: the tunnel and the kernel's other work | 33 / 37 / 40 | 13 / 20 / 26 | 34 / 39 / 54 |
| Waiting for the disk | 2 / 2 / 3 | 3 / 5 / 7 | 0 |
| Taken by the host | 1 / 6 / 14 | 1 / 20 / 57 | 2 / 9 / 24 |
| Idle | 33 / 44 / 57 | 59 / 71 / 80 | 47 / 65 / 79 |
| Late local payments of its shard or its clients, % | 4.6 / 12.4 / 43.7 | | 10.9 / 16.5 / 33.5 |

**The leaders are now the limit.** The two worst shards, with 44 and 32% late, had leaders that were 74 and 64% busy and lost 14 and 8% more. One region of eight gateways had 0.996 of its local payments on time. A read spent 41 of its 69 ms in the barrier, since
a saturated leader slows its pulses, and about 6 ms waiting to share a packet. Each run had 4 to 10 handovers from a slow leader, which may have been slow only through its own load.

The two commits then alternated on those machines, with gRPC and 1,000,000 accounts, for 35 s. The ranges overlap, so **no gain is shown for the fleet**.

| | `on_time_share` | Local p99, ms | Read p50, ms | Busy: leader, follower, gateway |
| --- | --- | --- | --- | --- |
| `e14079b0` | 0.874\*, 0.817, 0.838\* | 72, 111, 116 | 60, 66, 66 | 58 to 61%, 42 to 44%, 50 to 52% |
| `f361cb34` | 0.908, 0.888\*, 0.811\* | 66, 62, 72 | 66, 71, 76 | 59 to 60%, 29 to 31%, 49 to 50% |

The followers' freed time is unused, and no leader gained any. Not tried: moving the traffic with other regions off the leaders again, fewer syncs on a leader, and routing by shard in thin clients, which would let [sets](gateway-sets.md) cut a leader's gateways.

**`bench`'s packet counts are unreliable here.** It takes the interface with the most packets since boot. After an idle period that is the tunnel's, which counts bursts and probes. [The current figures](../docs/performance.md#packets) are from the right interface.

## The fleet, with routes

Two more sets of 120 machines in the same layout, with 40,000,000 accounts. No run below had a violation; one run of 315 s for [the variants](gateway-routes.md#at-full-size) was ended before its check. The runs are in their order.

| The noisy set: 31 generators of 2 cores, 40 s unless stated | `on_time_share` | The median gateway lost |
| --- | --- | --- |
| gRPC with [routes](gateway-routes.md); without | 0.901\*; 0.817\* | 6%; 6% |
| SDK; gRPC | 0.769\*; 0.808\* | 7%; 8% |
| With alternating variants: SDK for 160 s; gRPC for 200 s, beside an export and the feed's readers | 0.737\*; 0.864\* | 12%; 8% |

| The quieter set: 21 generators of 4 cores, 30 s | `on_time_share` | The regions' local shares |
| --- | --- | --- |
| `567623c4`: gRPC; without routes | **0.939**; 0.869 | 0.888 to 0.975; 0.848 to 0.949 |
| gRPC; SDK; JSON over HTTP/2 | **0.942**; 0.879; 0.915 | 0.878 to 0.988; 0.734 to 0.954; 0.901 to 0.945 |
| gRPC without routes; with them | 0.844; 0.853\* | 0.744 to 0.953; 0.712 to 0.915 |
| HTTP/1.1 with pools of 32 | 0.289\* | 0.150 to 0.528 |
| `539f5745`, with [cheaper streams](sparse-streams.md): gRPC; SDK | **0.928**; 0.921 | 0.896 to 0.978; 0.893 to 0.978 |
| HTTP/1.1 without routes; SDK, while a gateway is killed | 0.667\*; 0.936 | 0.566 to 0.816; 0.919 to 0.986 |

The second gRPC run of the quieter set, in which all payments had a p99 of 434 ms, and a payment cost 374 µs in the processes:

| Stage of a local payment | p50, ms | p99, ms | The cause of this share of the late ones |
| --- | --- | --- | --- |
| The client | 0.4 | 2 | 0% |
| The network to the gateway and back | 3.7 | 22 | 37% |
| The gateway's interval | 2.4 | 7 | 3% |
| The network to the leader and back, with the waits until both read | 2.5 | 24 | 41% |
| The wait for a round | 2.7 | 7 | 5% |
| Replication and the sync | 2.5 | 11 | 11% |
| All, against a limit of 6.4 | 15.3 | 55 | |

| Percent of the core: median / 90th percentile / worst | 20 leaders | 40 followers | 60 gateways |
| --- | --- | --- | --- |
| Computing, in the process | 20 / 24 / 26 | 10 / 14 / 19 | 11 / 13 / 14 |
| Its system calls | 7 / 9 / 9 | 5 / 7 / 9 | 4 / 5 / 6 |
| Sending: the tunnel and the kernel's other work | 28 / 31 / 34 | 13 / 18 / 23 | 34 / 38 / 41 |
| Waiting for the disk | 2 / 3 / 4 | 3 / 5 / 12 | 0 |
| Taken by the host | 1 / 6 / 9 | 1 / 17 / 29 | 3 / 14 / 27 |
| Idle | 37 / 48 / 54 | 61 / 72 / 78 | 46 / 52 / 59 |
| Late local payments of its shard or its clients, % | 3.0 / 6.6 / 31 | | 3.0 / 10.8 / 29 |

**The last still wait for machines that do not run.** The two busiest regions have the same load and layout, and had 0.988 and 0.965. Leaders and gateways are both within a few points of the hosts' quota, so each busy
neighbour costs capacity that nothing replaces. The best region of any run had 0.988 of its local payments on time, and the target needs 0.992 in all five.

## The fleet at the release

Another 120 machines in the same layout, with 40,000,000 accounts and 25 generators. The hosts were quiet, but some had older processors, and the tunnel took 42% of a gateway's core instead of 34%. So its lower shares
do not compare with those above: **the two commits were not alternated.** All ten runs of `23e614aa` were valid, and none had a violation. That commit still had the [rejection of late requests](input-backlog.md), which starts at 500 ms.

| In their order, 60 s each | `on_time_share` |
| --- | --- |
| gRPC for 10 s, just after the import | 0.851 |
| gRPC; SDK; JSON over HTTP/2 | 0.886; 0.898; 0.885 |
| The same | 0.914; 0.901; 0.855 |
| The same | 0.903; 0.894; 0.875 |

The median gRPC run, in which all payments had a p99 of 473 ms, and a payment cost 368 µs in the processes:

| Stage of a local payment | p50, ms | p99, ms | The cause of this share of the late ones |
| --- | --- | --- | --- |
| The client | 0.4 | 2 | 0% |
| The network to the gateway and back | 4.2 | 28 | 35% |
| The gateway's interval | 2.4 | 8 | 4% |
| The network to the leader and back, with the waits until both read | 3.1 | 30 | 47% |
| The wait for a round | 2.9 | 8 | 5% |
| Replication and the sync | 2.7 | 12 | 9% |
| All, against a limit of 6.4 | 17.0 | 58 | |

| Percent of the core: median / 90th percentile / worst | 20 leaders | 40 followers | 60 gateways |
| --- | --- | --- | --- |
| Computing, in the process | 19 / 24 / 24 | 10 / 15 / 17 | 11 / 12 / 14 |
| Its system calls | 9 / 9 / 10 | 6 / 7 / 8 | 5 / 5 / 6 |
| Sending: the tunnel and the kernel's other work | 31 / 35 / 37 | 12 / 22 / 24 | 42 / 44 / 45 |
| Waiting for the disk | 2 / 3 / 3 | 3 / 4 / 4 | 0 |
| Taken by the host | 1 / 5 / 8 | 0 / 2 / 46 | 3 / 6 / 61 |
| Idle | 35 / 46 / 51 | 68 / 73 / 75 | 39 / 41 / 47 |
| Late local payments of its shard or its clients, % | 7.0 / 11 / 16 | | 8.0 / 14 / 29 |

**There is little tail: the median machine is late.** Leaders and gateways are 59 and 58% busy, which is the [hosts' quota](stalls.md#the-causes), and over half of that is the tunnel. The process itself takes 16% of a gateway's core.

`00864e9c` then ran on those and 40 more gateways, for 30 s each:

| | `on_time_share` | The smallest two regions' local shares; the busiest two's | Late ones that waited for the leader to read |
| --- | --- | --- | --- |
| HTTP/1.1 with pools of 32 | 0.777, 0.745, 0.772 | 0.88 to 0.94; 0.63 to 0.76 | 41 to 45% |
| gRPC | 0.882 | 0.975, 0.980; 0.79, 0.92 | 68% |
| gRPC from 2,000 clients per region | 0.778 | 0.90, 0.96; 0.68, 0.76 | 54% |
| One SDK client at 180,000/s, without the gateways | 0.684 | 0.95, 0.97; 0.55, 0.55 | 37% |

**Wrong guess: with enough gateways, gRPC meets the target.** The gateways' part of the late payments fell from 35 to 4%, but each leader then has seven of them, and its part rose. So what stands in the way is the leaders' 3,000 packets/s, at 110 µs each.
More shards would divide them, and the target's 120 machines have no room for both. On 60 gateways, HTTP/1.1 had 0.249\*, with a p99 of 0.8 s instead of the [earlier 11.6](http1-pools.md).

Two runs ended before their load, because a generator's single client in another region timed out among that region's handshakes. `bench` now connects those first.

The releases then alternated on the 60 replica nodes, each with its own `bench`, one SDK client per region, 8 generators and 2,000,000 accounts, for 20 s:

| | `on_time_share` | Local p99, ms | Read p50, ms | p99 of all payments, ms | µs per payment |
| --- | --- | --- | --- | --- | --- |
| `74d0812` | 0.982, 0.974, 0.983 | 27, 34, 26 | 56, 55, 56 | 548, 550, 560 | 218, 209, 213 |
| `00864e9c` | 0.973, 0.971\*, 0.979 | 35, 39, 29 | 38, 38, 36 | 390, 389, 386 | 190, 188, 186 |

The ranges overlap, but **the new release was worse in each pair,** by 0.003 to 0.009. The [hub](#one-client-per-region-with-the-hub) moved the traffic with other regions onto the leaders, which are the machines nearest their quota. That is the likely cause, and was not isolated.

## One machine

`74d0812` and `1b89a4d7` ran alternately on a 32-core machine with a busy host. That precedes the [fix of a lone batch's window](fair-admission.md).

| | `74d0812` | `1b89a4d7` |
| --- | --- | --- |
| `peak`, `on_time_share` | 0.002, 0.979, 0.950 | 0.629, 0.988, 0.988 |
| `bulk`, thousands of payments/s | 97, 411, 385 | 369, 378, 378 |
| `bulk`, p99 in s | 2.4, 0.8, 0.8 | 0.5, 1.9, 2.4 |
| Seconds for which the machine's cores waited for the host | 1,383, 96, 198 | 271, 63, 48 |

After that fix, on another machine, `bulk` had 157, 363 and 382 thousand payments/s against 281, 346 and 351, and a p99 of 5.1, 3.3 and 2.1 s against 1.3, 2.4 and 1.8. The slow first run is unexplained.

`56c35208`, with the [log that writes each byte once](write-once-log.md), had 366, 367 and 370 thousand against 333, 336 and 320 on a quiet machine, at 38 µs per payment against 43 to 46. Its p99 was 2.4 to 2.7 s against 1.2 to 2.3.
The 15 nodes used 0.85 cores each, so half of the machine was idle, and [the disk and the node with two leaders](capacity.md) are both near their limits.

`b6e542f2` had 365, 370 and 390 thousand against 321, 336 and 318, at 39 to 41 µs against 42 to 51, with a p99 of 2.4 to 2.8 s against 0.7 to 1.7. `peak` had 0.9885 to 0.9887 against 0.9880 to 0.9884. With 64 SDK clients per region at 10,000/s, the local p99 was
6.9 to 7.6 ms against 9.2 to 11.2. On three cores, `bulk` had 2.0 times [TigerBeetle's rate](../docs/performance.md#other-systems) with three shards, each core 89 to 99% busy by its time per transfer, so three times needs 2.9 µs per transfer and replica instead of 4.1.
