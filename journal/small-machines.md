# Peak load on one-core machines

## Problem

`peak` at 60,000 payments/s on 60 one-core virtual machines should have a local p99 of 15 ms. The first run had a p50 of
67 ms and a p99 of 204 ms. At 3,000/s the p99 was still 60 ms, so the payments themselves were not the cost.

## Roofline

Measured on these machines, whose network is tunnelled in user space and whose speeds differ by up to 2x:

| Item | Cost |
| --- | --- |
| Round trip inside a region, idle | p50 1.0 to 3.4 ms, p99 2 to 7 ms |
| Synced 4 KiB write | p50 0.2 to 0.7 ms; about 450 µs of the machine's CPU |
| One packet, sent or received, whole machine | 140 to 200 µs |
| Applying a posting | about 1 µs |

With 4 shards on 12 nodes, a leader in `us` takes 4,500 payments and 4,500 reads a second, and applies 30,000 postings.
That is 25 to 30% of its core. Each round of T it exchanges 4 packets with followers, 6 with other leaders and 2 with the
client, and syncs once. Other regions and the coordinator add about 750 packets a second.

| T | Packets/s | Machine busy |
| --- | --- | --- |
| 2 ms | 6,750 | over 140% |
| 4 ms | 3,750 | 90 to 115% |
| 8 ms | 2,250 | 65 to 80% |

A transfer to another shard crosses five round trips (client, payee lookup, commit, credit, commit), two syncs and up to
eight waits of T/2. That is 10 ms with no waiting at all, and 26 ms at T = 4 ms. So 15 ms at p99 is below the roofline of
these machines at any T, and 30 ms needs a T that the core cannot pay for.

There is also a cliff. `perf` showed a busy leader's whole machine frozen for about 17 ms, ten times a second. That is
the pattern of a CPU quota on the host, which also counts the host's work for each packet. A leader on a faster machine
in the same run had no such gaps, and committed in 2 to 4 ms. The p99 is set by the slowest of the 20 leaders.

## What was tried

One run each of 8 to 28 s, 60,000/s, 200,000 to 1,000,000 accounts, on two different sets of machines. Runs of the same
settings differed by about 20% in p50, so only the large differences count.

| Change | p50 ms | p99 ms | Within 30 ms | Kept |
| --- | --- | --- | --- | --- |
| First version, 4 shards | 67 | 204 | 0.12 | |
| Reads ride on entries; messages spaced; client batches every 3 ms | 42 | 134 | 0.32 | yes |
| Fewer rights messages, rounds of 4 ms, cuts of 30 ms | 33 to 37 | 125 to 146 | 0.36 to 0.42 | yes |
| The same with rounds of 7 ms | 40 | 131 | 0.30 | no |
| The same with 2, 3, 6, 12 shards | 35, 39, 53, 74 | 270, 446, 193, 228 | 0.42, 0.36, 0.20, 0.09 | 4 by default |
| One follower gets its appends every 15 ms | 38 against 41 | 168 against 145 | 0.35 against 0.31 | no |
| That, and the loop sleeps until 2 ms after its last turn | 45 | 135 | 0.27 | no |
| Rounds of 3 ms and 1 ms of timer slack for the runtime's monitor thread | 32 | 142 | 0.45 | yes, at 250 µs |
| The same with 2 shards, on 30 machines | 24 | 359 | 0.61 | |
| Confirm after the debit alone (against the second row) | 22 | 106 | 0.63 | no |

The commit "Experiment: debit-only confirmation, a lazy follower and paced turns" has the variants that were not kept.

- **Wrong guess: more shards spread the load.** They spread the payments, which are cheap, and multiply the packets.
- **Wrong guess: the stalls were garbage collection.** A trace showed 12 ms of concurrent marking every 2 s, and no
  goroutine running for over 6 ms. A second thread (`GOMAXPROCS=2`) made turns longer.
- **Sleeping between turns** removed the quota stalls on three of four leaders and cut the process's CPU from 228 to 178 µs a
  payment, but every hop then waited for a turn.
- **The monitor thread** sleeps 20 µs at a time after any system call. Slack cut the process's CPU from about 240 to 188 µs a payment.

## Confirming after the debit alone

The experiment simply did not wait for the credit, and the checker reported the broken read-your-writes. So it bounds the
gain of any safe version: half the median, and still far from 30 ms at p99. A safe version needs an intent at the payee's
leader for each transfer, which costs the same packets as the credit. It also needs a committed fence after that leader
fails over, during which its reads wait for every other shard. It was not built.

## Reads at the leader or at followers

A read now waits for the next entry, so under load it costs the leader no message, only about 12 µs. A follower read needs
the same round first, plus a hop to carry the index. It would move about 6% of a leader's CPU. It was not built or measured.

## Next

The followers are 35% busy while the leaders are saturated. Moving the client and inter-region connections to them, and
giving leadership to the fastest replica, are the remaining large steps. A network with ordinary packet costs would remove
the bottleneck.

## At full size

With 40,000,000 accounts, three things appeared that no small run had shown.

- **Opening the accounts never finished.** A leader change started a net change, which held every opening verbatim. Growing
  its buffer stalled the leader, whose successor started again: 720 elections and 20 GB of net changes in 200 s. Now a net
  change needs a lag of 3 s and few verbatim postings, and the election timeout follows recent stalls. The next run had
  44 elections, 25 of them the first ones, and opened the accounts in 122 s. The changes were not measured apart.
- **Net changes are too slow here.** A 90 s partition took 10 s to converge. Staging eight batches per entry in place of
  one gave 10.5 and 8.7 s for 650 s partitions, but the load had stopped. With fourfold encoding steps and window, and the
  load running, balances had not agreed after 13 s. [catch-up.md](catch-up.md) has the causes and the fix.
- **The audit took up to 19 s.** Summing unchanged accounts in place gave 5 to 14 s; the first figure included a catch-up.

## Real clusters before the one-commit confirmation

Each node is a virtual machine with one AMD EPYC core and 4 GiB, in five regions with the default round trips, and with TLS.
The network is tunnelled in user space, so a packet costs a machine 140 to 200 µs, and the machines' speeds differ by up to
2x. Generators have 8 cores and no added delay to any region. All runs are `peak` with its reads and 40,000,000 accounts:

```sh
escrowdb init --hosts hosts.txt --shards 4    # then format and start the nodes, as in deployment.md
escrowdb bench --endpoints cluster/endpoints.json --workload peak --accounts 40000000 --rate 60000 --duration 10m \
  --batch-interval 3ms --audit-interval 4m --settle-timeout 6m --json
```

**These machines hold the rate, and miss every latency target.** No run in the table had a violation or an unknown outcome.

![Throughput and latency against machine count](small-machines.svg)

| Nodes, shards | Commit | Offered/s | Confirmed/s | `on_time_share` | `local_p50_ms` | `local_p99_ms` | Worst 5 s p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Target | | | | 0.985 | | 15 | 30 |
| 30, 2 | `f4e0086` | 60,000 | 58,376 | 0.40 | 38 | 451 | 3,885 |
| 60, 4 | `d35097b` | 60,000 | 58,374 | 0.27 | 48 | 193 | 346 |
| 60, 4, three runs on other machines | `f4e0086` | 60,000 | 58,395, 58,421, 58,397 | 0.38, 0.38, 0.35 | 37, 37, 40 | 163, 158, 193 | 327, 410, 435 |
| 60, 4, one leader's machine destroyed in each region | `f4e0086` | 60,000 | 58,373 | 0.36 | 39 | 190 | 473 |
| 245, 16, the 30 s before [its faults](catch-up.md#on-one-core-machines) | `5fd68c1` | 300,000 | 291,388 | 0.04 | 149 | 824 | |
| 485, 32, the same | `d35097b` | 400,000 | 386,574 | 0.05 | 124 | 2,721 | |

The rest of the offered payments were refused for lack of funds, except for 489 false refusals in the 20 s in which the five
machines were destroyed. The machines differ more than the commits: in six alternating 25 s runs on the same 60, with 1,000,000
accounts and no verification, `dfce891` had 0.31 to 0.38 on time and `ec70616` had 0.26 to 0.28.

The two large runs have five generators, `--batch-interval 6ms` and 0.1% loss between regions, and their latencies are those of the
median second. The 485-node report is marked **invalid**, since a generator's lag p99 was 92 ms; its latencies include that
lag. Part of that cluster was overloaded: over the whole run, 0.1% of the payments took over 36 s. About 100 payments from those
30 s were falsely refused, probably when they were decided in the later partition.

485 nodes are the largest real run. **1,000 machines have only been simulated** ([journal](scale-simulation.md)), without a
CPU limit, where 1,000,000 payments/s had a local p99 of 149 ms with the pacing of one-core nodes. The target there, 600,000/s
with a p99 of 30 ms, is **not met**.

The bottleneck is the packet rate of each shard's leader, which saturates its machine while followers use about a third of
theirs. A transfer crosses five round trips and two syncs, 10 ms here with no waiting at all. More machines raise
the throughput and the latency, because every leader exchanges credits with every other. No count of them held 30 ms.
[The journal](small-machines.md) has the roofline and the attempts.

| On 60 nodes, at `d35097b` | Figure | Target |
| --- | --- | --- |
| Opening the accounts | 115 s | 180 s |
| Slower of two audits under load | 2.8 s | 10 s |
| Largest heap, with 10,000,000 accounts, at the start and after 10 minutes | 1.10 and 1.13 GB | flat |
| CPU per payment, all nodes | 223 µs | |
| Bytes per payment between regions; to disk | 377; 4,800 | |
| Restart with a cold page cache after the load, three nodes, at `dfce891` | 8.4, 9.9, 10.5 s | 15 s |
