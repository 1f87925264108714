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
