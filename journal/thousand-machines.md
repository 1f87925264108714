# Five regions of 190 one-core machines

## Problem

The target is `peak` at 600,000/s with 0.96 of the payments on time, while machines are destroyed and a region is isolated. That size had been simulated
with the CPU model once, without latencies and without faults ([many-shards.md](many-shards.md)).

## Method

`escrowsim --skip-verification` ends a run with its load. The figures here come from an uncommitted test around the same simulator, which also reports
each shard and kills nodes. Each is one run of seed 1 unless stated, over 0.5 to 1 simulated second, which takes about two minutes and 20 to 30 GB at full size.

- **Late** is the share of local payments above 30 ms. Borrowing costs about 0.012 more.
- Half of 100,000 to 400,000 accounts are merchants, so the busiest payee gets 8 to 9% of the purchases, against 7.4% with 40 million accounts.
  Balances are about 50 times larger, since so few accounts would otherwise borrow all the time.
- Most runs model only the busiest region, with 30% of the load. The others then have three nodes without CPU limits. "One region" has no others, at 180,000/s.
- **Steal** is the 0.5 s in which the network tunnel takes 105 ms, and **quiet** the time after it.

| All 950 nodes, 600,000/s | Late | Busiest payee's leader: CPU, late |
| --- | --- | --- |
| Before: 62 shards, 4 clients per region, ordinary balances; the second with the steal | 0.114 | 84%, 0.98 |
| After (`4925a5f`): 60 shards, 2 clients; steal | 0.053 | 85%, 0.59 |
| The same; quiet | 0.001 | 68%, 0.01 |

**Wrong guess: the busiest payee and the coordinator are the limit.** The coordinator has 33 to 63% of a core. The busiest payee's shard has 1.6% of the payers.
The limit was that a leader which had lost its proxies could not get them back. On the direct paths it has 2,500 messages per second instead of 750,
and every read and cut of its region waits for it.

## Saturated leaders

The changes were made in this order, so each row includes those above it.

| Change | Run | Before | After |
| --- | --- | --- | --- |
| A route within the region takes its proxies without a probe. A saturated leader answered every probe after the limit of 96 ms. | Two handbacks under load | Both leaders stayed saturated | One still did |
| A proxy lags only relative to the other. The leader took its own queue for their lag. | One region, four changes of leader | 6 suspensions; all four late after 0.7 s | 3; three |
| The model's client starts at the SDK's interval of 1 ms, not 0. **Most of that collapse was the model's.** | The same, late from 0.7 to 1.4 s | 0.058 | 0.020 |
| A peer that still acknowledges does not time out, and a bulk envelope within the region leaves the route alone. Not measured apart. | The same | 0.020 | 0.006 |
| Envelopes for a proxy keep sharing messages while a round is late. After the first wait had expired, each left by itself. | The same, the first 0.7 s | 0.042 | 0.023 |
| | Busiest region: steal, quiet | 0.091, 0.020 | 0.061, 0.002 |
| | Messages of the busiest payee's leader, quiet | 1,490 | 963 |

A shard with a dead replica has one proxy, with 2,200 messages per second and half of a core. That is the next limit.

With 4 shards on 5 regions of 12 nodes, at 60,000/s, three seeds gave 0.9881, 0.9883 and 0.9885 on time before, and 0.9881, 0.9880 and 0.9882 after.

## Moving a replica

Re-creation changes the configuration twice. Every node then sent the whole cluster file to each peer that still had the old one. The file exceeds what a proxy
carries, so each such route became direct for 2 s. With only 206 nodes in the file, one change per region made 0.65 of the payments late in the first second, and
0.57 in the next.

A node now asks with its regions' versions and a digest of everything else, and gets only the newer regions' groups. That gave 0.024, and 0.064 in the next second,
which had the steal. The run also had the first two changes above. The driver no longer merges the configuration again or parses its own file; by
[BenchmarkReceive](configuration-merge.md) that is about 40 ms per change with 1,000 nodes.

- Compressing the file would leave a parse for each of up to 31 combinations of five concurrent changes. Not built.
- Asking one peer at a time would let a peer with a rejected configuration delay a revocation. Not built.
- **Any other change, such as a new token or node, still sends whole files**, and takes routes off their proxies for 2 s.

Without a spare node, re-creation already used one that hosts a replica. But with one replica per node, all preferred leaders are in the first zone, so there that node is a leader.
Avoiding the coordinator's leader as a target therefore changed nothing, and was dropped. The first zone needs spares.

## Peers of a leader

One region of 190 machines had 0.904 on time at 180,000/s (`bb278c5`, with only the first change of the table, and four machines destroyed). The model had
predicted 0.99 without faults. Leaders had 2,100 packets per second, and seconds alternated with the tunnel's steal. Above 256 machines, that tunnel keeps links only
to recent peers, so its cost presumably follows their number.

A leader exchanged notices, clock readings, payee polls and keepalives with all 189 other nodes. These now pass its proxies, and an unused connection sends no keepalives.
In 6 s of the model, a leader has 2 or 3 peers and a follower 97 to 125. The effect on the tunnel has not been measured. Notices are also half as frequent.

- Closing unused connections would cost a new leader 60 or more handshakes. They stay open.
- With the notices of an election proxied too, the one proxy saturated: 0.054 late in the first 0.7 s and 0.041 in the next, against 0.026 and 0.005. With those and their answers
  direct, two seeds gave 0.025 and 0.028, then 0.006 and 0.020. The last is worse than the 0.006 before, on the busiest payee's shard with one proxy.

On a cluster of 276 machines with all changes and 1,000,000 accounts, one run each had no violation:

| | On time | Local p50, ms | Mean commit, ms | Median leader: packets/s, CPU | Generators' lag p99, ms |
| --- | --- | --- | --- | --- | --- |
| One region of 195, 65 shards, 120,000/s (invalid for that lag) | 0.809 | 22.3 | 7.6 | 1,374, 48% | 10.2 |
| Five of 54, 17 shards, 165,000/s, one isolated for 36 s | 0.952 | 15.2 | 7.8 | 1,260, 52% | 3.4 |

So a leader has a third fewer packets, and no more payments were on time: `bb278c5` had 0.815 at that rate. The leaders of the two runs are equally fast.
The other 7 ms probably come from each generator's fan-out to 65 leaders, which the model does not charge.

## What gained nothing

These have the steal all the time, 26% of each core.

| Variant | Late | Default |
| --- | --- | --- |
| Rounds of 8 ms, not 6 | 0.094 | 0.096 |
| Rounds of 5 ms, one region | 0.038 | 0.030 |
| A barrier interval of 300 ms, not 180, one region | 0.038 | 0.030 |

## Other runs

- Four clients per region instead of two raised the late share during the steal from 0.12 to 0.21, before all changes.
- At 1,000,000/s with 3 clients, the busiest region had 0.39 late during the steal and 0.033 after it.
- After 3.5 s of isolation at 600,000/s, every region saw the others' payments within 0.95 s, and at most 0.003 were late. At a light load, 62 shards took 0.96 s and 4 shards
  0.65 s. A partition of minutes is too long to simulate at this size.

## Generators by shard

In the run of 195 machines above, the two generators saw 0.85 and 0.77 on time from the same servers, and their seconds varied independently between 0.43 and 0.99.
A generator's packet rate follows the number of leaders that it sends to. So a region's generators now divide the customers by the hash that selects the shard.
With four, each sends to 16 leaders, and most leaders have one client. An application whose every instance sends to every shard does not get this gain.

The change was not timed alone. With it and 62 shards, the local p50 was 15.4 ms, as with 17 shards; it had been 22.3 ms with 65.

## On 975 machines

`3d217da`, five regions of 195 one-core machines with 62 shards and six spares each, TLS, 0.1% loss, 40,000,000 accounts and audits. Opening took 87 s. The three runs
followed each other on one cluster, and none had a violation or an unknown outcome.

| Run | Generators; worst lag p99, ms | Confirmed/s | On time | Local p50, p99, ms | Read p99, ms | Convergence after the load, s |
| --- | --- | --- | --- | --- | --- | --- |
| 600,000/s for 230 s, ten machines destroyed, `ap` isolated | 20; 26.6, **invalid** | 578,000 | 0.925 | 15.5, 55 | 459 | 12.6, during the heal |
| 600,000/s for 45 s, on the remaining 965 | 16; 7.1 | 574,000 | 0.945 | 15.4, 46 | 467 | 1.4 |
| 1,000,000/s for 25 s | 16; 26.8, **invalid** | 952,000 | 0.903 | 16.6, 72 | 485 | 1.4 |

- **Two generators' machines were slow** in the first run, with 0.54 and 0.69 on time. The other 18 had 0.89 to 0.98. Probing the generators first would have made it valid.
- The second run had 0.893 in its first 5 s, and 0.956 to 0.962 in each of its last four windows. Its median shard had 0.964. The three worst had 0.66 to 0.74, on leaders whose hosts took
  16% of the core. A payment meets one leader and one generator, so the slow machines set the share, not the cluster's size or the mean load of 24% per process.
- Destroying the ten machines lasted from 53 to 84 s. All their replicas were back at 162 s.
- **The heal could not be timed.** The network applied it between 205 and 246 s, so the load had ended before it was complete. Half of the shards had their links at 230 s, and none lagged at
  237 s. Audits that began at 240 s were equal at 252 s; they took up to 13 s under load. A heal that is switched on the machines themselves, at an agreed time, would measure the 5 s.
- The p99 of all payments, which includes those that borrow, was 1.3 s, and 11,382 attempts of the second run timed out and were repeated.
