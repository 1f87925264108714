# Slow machines

## Problem

On one-core virtual machines with busy hosts, `peak` had 0.92 on time, against 0.97 on quieter ones. A quarter of the hosts took over 20% of their
machine's core, and up to 76%, for minutes at a time, and timers there were 20 to 70 ms late. Of 68 shard results, the 41 whose leader and one follower each lost
under 10% had a median of 2.8% late payments. The other 27 had about 9%. One shard with three slow machines stayed at 0.196 for 70 s.

The [earlier rule](leader-choice.md) compared the replicas' time to apply a byte. It missed stalls, needed a load of 1% of the core and 4 s, excluded
the coordinator, and moved nothing where every node leads a group. A leader that was stopped for 70 of every 100 ms kept its shard at 0.47.

## The model

`escrowsim --slow-share 0.25` makes each machine slow for a quarter of the time, in phases of 1 to 5 minutes. It then loses 20 to 70% of its time, in stalls of
0 to 70 ms that stop its ticks, packets and syncs. The freeze of a machine that has used 80 of 100 ms existed already, and now stops its ticks too.

## The measure

At each tick, a node adds the tick's delay above 2 ms, or the age of its running sync above 20 ms. The sum is its **late time**. If the process used less
than half of the time since the last tick, that is also **stall time**. Shares are means over 24 periods of 250 ms.

| Rule | Why |
| --- | --- |
| Slow: 4 of the last 8 periods have 5% of stalls, and the mean is 3%. That ends below 2%. | One stall counts as one period, however long. |
| A slow leader moves if its stall share is at least twice a follower's late share, plus 3 points. | A leader's own turns do not count against it, but a saturated follower's do. |
| For 30 s, doubling to 16 minutes, it then reports its lateness as a leader. | A host with a quota freezes only a busy machine, which looks healthy as a follower. |
| A node is **busy** if its process had 35% of a core, and stalls of under 25%. It then stays if most other leaders are as late, and moves only to a node with fewer groups. | See the wrong guesses. |
| A slow preferred leader gets a handback only if the leader is later still. | The substitute may saturate. |
| A substitute passes groups on to a healthy follower that leads two fewer, and declines their handback. | This is the swap. A slow node gets no group in return. |

The report joins the first envelope to each node of the region after a period, and has at most 22 bytes.

Wrong guesses:

- **Only stalls matter, so load needs no rule.** With three nodes and four groups, the successor of a slow node exhausted its quota, was slow in turn, and gave everything
  to the third. With every leader of a region frozen by its quota, all moved twice within 2 s.
- **The mean of the window tells whether a node is busy.** It trails a rise of the load by seconds, as the stall share does. The periods with stalls tell it.

Two equal machines that lose 1, 2, 3, 5, 10 and 30% to random stalls exchange leadership 0, 5, 18, 21, 11 and 0 times an hour.

Not covered: a machine whose network alone is slow. Its timers are on time, and only its peers could tell.

All real runs below are on one 32-core machine at load averages of 70 to 150, with one core per node. They show the mechanism, not a gain on separate machines.

| Three nodes, one region | Result |
| --- | --- |
| Each leads a shard, and one is stopped for 70 of every 100 ms. Its shard's three 5 s windows at 5,000/s, in three alternating runs. | `74d0812`: 0.45 to 0.56 throughout. Now: 0.90, 1, 1; 0.87, 1, 1; and 0.91, 0.82, 1, in a run that was also late on other shards. |
| One busy loop on the leader's core, 10,000/s | Late share 1.6%, no move, 0.998 on time |
| Three busy loops | A move after 2.5 s; windows of 0.977 to 0.999 |
| `bulk`, three times 7 s | No move |

In the simulator, a leader that loses 30% has handed over within 2 s, in seven seeds: at 20 and 1,000 payments/s, as the coordinator, and where every node leads.

### A small region that saturates itself

The case in which every node leads has three one-core nodes, three shards and 1,000 payments/s. It passed at first, failed after other changes, and ran at 100/s for a while.

**Wrong guess: a change of the clients' pace had caused that.** Over eight seeds, the nodes were at their quota before the slowdown in every version, and two seeds missed the 2 s in each. The first seed had been lucky.
The cause was older: the round interval followed only the bytes of the entries. So each node paid the packets and syncs of three shards with rounds of 3 ms, and the region was later at 1,000/s than at 10,000/s.
A node with replicas of several shards now also lengthens its rounds with its CPU utilization, from 40 to 65%. A node with one shard is unchanged.

| Eight seeds, simulated | On time before the slowdown | The slow leader has moved after | On time from 2 s on |
| --- | --- | --- | --- |
| When the test was written | 0.884 to 0.979 | 1 to 4.75 s | 0.896 to 1 |
| When it failed | 0.899 to 0.946 | 1.25 to 3.5 s | 0.917 to 1 |
| **Rounds by utilization too** | 0.995 to 1 | 1 to 1.5 s | 1 |

On healthy machines, in four seeds each at 500 to 10,000/s, the worst seed rose from 0.969 to 0.999, and the mean of the local medians by up to 0.7 ms. At 100/s nothing changed. None of this ran on real machines.
A region that is at its limit all the same keeps a leader that loses under a quarter of its time.

## The cost of a handover

In the CPU model, with round trips of 2 ms:

| ms | |
| --- | --- |
| 0 to 3.6 | The entries in flight commit |
| to 9.7 | The election, with two syncs |
| to 13.5 | The first entry commits, and the notices leave |
| to 17.7 | The routers resend |
| to 30 | The resent payments wait for an entry of other commands, and commit |

The slowest local payment of eight handovers took 24 to 27 ms, against a median of 9, and 30 ms in a test with five regions. The aim of a few ms is **missed**. Sending the repeats
on the express lane changed nothing. Announcing the successor at its election, and holding its calls, would save 4 to 12 ms. It was not built, since credits and cuts, which the same notice
resends, would have to be held too.

**Why quick handovers caused timeouts.** A forced handover of every group about every 3 s, in five regions at 30,000/s, gave 5 timeouts for 230 handovers. At twice that frequency and a third
of the rate, there were 2 to 26 in each 10 s. The 30 that were inspected were all transfers or withdrawals. By the code, these debits wait for other regions, which takes up to 740 ms of their 2 s:

- A waiting debit starts over at the next leader.
- A new leader of the lender drops the requests that precede its term, and they are repeated after 450 ms.
- Postings that the old leader had not proposed are sent again, which takes a round trip, and the region's cuts wait for them.

One handover raised the slowest such debit from 740 to 910 ms. So a timeout takes several within 2 s, and the backoff is what prevents them: the prototype's was 3 s. The first and third causes remain.

The second is fixed: a new lender now serves a peer that lacks only the last second of the earlier terms' postings. It cannot subtract the grants among those, so it may repeat one, which added at most 0.3% of the grants.
These are the means of six simulated seeds, with five regions at 3,000/s for 20 s, and about 2,950 payments that waited for another region:

| Forced handovers | p90 of those, ms, before | After | Over 600 ms, before | After |
| --- | --- | --- | --- | --- |
| 50 | 586 | 506 | 278 | 168 |
| 200 | 699 | 634 | 527 | 367 |

All twelve runs together had one timeout before, and none after, which is too few to show a gain.

## Groups without a healthy pair

With a quarter of the machines slow, 16% of the groups have two slow replicas, and no handover helps them. Both remedies were built:

- **A copy to a spare**, as for a [dead node](replica-recreation.md). The slow node becomes the spare of its zone.
- **A warm learner** on each spare, which is exchanged with the slow voter of its zone. It is the commit "Experiment: keep a warm learner on each spare".

```sh
escrowsim --workload peak --accounts 10000 --rate 300 --regions 1 --nodes 15 --shards 4 --single-core --charge-cpu --clients 1 --route-to-leaders \
  --faults= --duration 5m --warm-up 20s --skip-verification --seeds 12 --slow-share 0.25
```

One region borrows nothing, so its limit is 1. The simulator's shards are small, so a longer copy was emulated by delaying the promotion, without the copy's CPU cost. The last column
is from a separate model of only the machines' phases, over 55 hours.

| | Mean `on_time_share` | Worst seed | Moves of replicas | Time without a pair |
| --- | --- | --- | --- | --- |
| No moves | 0.911 | 0.727 | | 16% |
| Handovers | 0.985 | 0.956 | | 16% |
| And a warm learner | 0.990 | 0.976 | 17 | 11% |
| And a copy (**kept**) | 0.996 | 0.988 | 32 | 3% |
| And a copy of 16 s | 0.993 | 0.978 | 32 | 6% |
| And a copy of 70 s | 0.985 | 0.951 | 28 | 13% |

**Wrong guess: the learner wins, since it is ready.** The zone rule lets it replace one voter of three, three spares cover three shards of four, and a quarter of the learners are slow. It
also costs its leader two packets in every round. It beats only a longer copy, such as that of a shard of 10 million accounts, which took an estimated 70 s. Such a copy gains nothing against phases of 1 to 5
minutes, so the wait before a copy grows with the shard's size. Replacing every slow replica, before the pair is lost, doubled the copies in the separate model, for 5.6% against 6.2% at 16 s.

**The target of 0.98 in five regions is missed.** With `--regions 5 --rate 3000 --accounts 50000 --duration 90s --warm-up 24s`, seeds 1 to 4 had 0.982, 0.978, 0.967 and 0.979. Over 45 s, seed 3 had
0.859 without moves, 0.968 with them, and 0.986 on healthy machines. So the target leaves 0.6 points for slow machines, and they cost 0.9. A group is late for about 10 s before its first move, and stays so if the one spare
in each of its slow replicas' zones is slow too. Taking a machine from a group with three healthy ones was not tried. The full rate was not run: five seeds at 6,000/s for 140 s exhausted 60 GB.

Those four runs had 11 timeouts in about a million payments. The six of seed 3 were debits of one account in two regions, and that seed also had six without any move.

With the hub, the same seeds have 0.984, 0.981, 0.963 and 0.981. With six spares per region, by `--nodes 18`, they have 0.984, 0.984, 0.981 and 0.982. So a second spare per zone meets the target in all four, and one does in three.

On a dev cluster whose three replicas of a shard were all stopped half of the time, the first move began after 8 s and the second after 20 s. Its 5 s windows had 0.65 to 0.78 until then, and at least 0.992 afterwards.
With slow machines as the most frequent of all faults, and spares in every region, 110 seeds made 75 such moves, and passed.

Taking slow followers out of service as proxies raised `on_time_share` from 0.929 to 0.930, and lowered the p99 of all payments by about a tenth. It was not kept.

## What an operator sees

A request's clock started when the node read it, so a node that was stopped half of the time reported 100% within 30 ms. The kernel keeps only the arrival time of a connection's last packet, and
a frozen virtual machine's packets wait outside it. So the metrics spread the requests that are read right after a stall evenly over it. For 600 deposits to such a node, they had 0.75 within 30 ms and a mean of
16.9 ms. The client measured 0.71 and 19.4 ms, with its connections.

`status` names a node from a late share of 10%, since the shards with a pair below that were mostly on time. It is no alarm, since those page.

## The rules in full

Each node measures its **lateness**, the share of the last 6 s in which its timers or syncs were overdue, and adds it to the messages that it
sends anyway. It is **slow** if it stalls repeatedly while its process is not running. A slow leader hands over within about 2 s to a follower with less than half
its lateness, even one that leads another group. It takes no group back for at least 30 s, nor while it is slow. A leader that is late through its own load, or as
late as the region's other busy leaders, stays. A group with two slow replicas [moves one to a spare](../docs/membership.md#slow-nodes).

## When a replica moves

- The move starts about 10 s after the slowdown, and 12 s later for each GiB of the shard. Each move in the last minutes doubles the first 6 s.
- The spare must hold no shard, and be in a zone that the other two replicas do not use. A gateway is never one. The slow node then becomes a spare.
- The copy is cancelled if the node recovers first, or the spare becomes slow.
- Nothing moves while a replica of the group is down, or while over two thirds of the other shards' nodes are slow too.
