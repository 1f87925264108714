# Confirming a transfer after one commit

## Problem

On 60 one-core machines at 60,000 payments/s, `99caaee` confirmed 32% within 30 ms and `72d9fb2` 28 to 33%. A transfer waited for a
lookup at its payee's shard, its debit's commit and its credit's commit: five round trips and two syncs on two leaders, each of which was
saturated by packets. [The lean leader](lean-leader.md) took packets off the leaders, but lengthened the credit's path, and gained nothing.

## Decision

A transfer is confirmed when its debit commits, and a reader that races with its credit waits instead.
[The architecture](../docs/architecture.md#the-credit-barrier) lists the six rules. Every guarantee stays, and so does the checker.
The path that waits for the credit is commit `97cd27b`, and still runs until a cluster has version 4.

A round alone is not linearizable. Transfer A to an account is confirmed after the round has read A's source, a client then debits the
account, and the read sees that debit without A. So a read answers only with a state that no such credit can precede: the state at its arrival
if no credit came during the round, and otherwise the live state under a watch, which makes the sources wait for their credits as before.
A refusal is a read that commits, so it always takes a watch. A source that has just been elected does not know the watches, and a deposed
leader's list may be stale, hence rule 5.

| Planted bug | Caught by |
| --- | --- |
| A read, the feed or a peer's debit without a round; a changed account without a watch; a source that ignores the list | A seed among the first four |
| A snapshot without a round | Seed 63 |
| A refusal without a watch | Seed 76 |
| An answer to another region's barrier without a round | None of 400 seeds. `TestRequestsThatOvertakeACredit` was written for it. |
| Rule 5 | None of 300 seeds of the prototype. Scenario files catch it. |

## The prototype

60 one-core machines with a tunnelled network and TLS, one 4-core generator per region, `peak` at 60,000/s, 1,000,000 accounts, 25 s, no
audits. Each figure is one run. The short runs omit their first 3 s and the final verification, and divide by the confirmed payments.

| | `on_time_share` | Local p99, ms | Read p99, ms |
| --- | --- | --- | --- |
| Lean leader with the payee table, waiting for the credit (3 ms rounds) | 0.77 | 62 | 37 |
| **One commit** | **0.986, 0.985, 0.982** | **22, 23, 27** | 73, 77, 84 |
| without proxies | 0.936 | 63 | 122 |
| without the payee table (4 ms rounds; 0.978 with it) | 0.928 | 90 | 149 |
| without raw system calls | 0.970 | 37 | 109 |
| with the answer timer, and one entry in flight | 0.983 | 27 | 79 |
| with the old background spacing and cut interval | 0.982 | 27 | 92 |
| without the barrier, which is unsafe (4 ms rounds) | 0.979 | 30 | 34 |
| 4 clients per region; 16 | 0.979; 0.750 | 30; 63 | 83; 129 |
| 45 machines; 30 | 0.976; 0.936 | 33; 77 | 87; 146 |
| `card`, 30,000 authorisations/s | 0.979 | 34 | 91 |
| `payee`, 6,000/s | 0.815 | 47 | 126 |
| JSON, 6,000/s: 6 ms rounds; 3 ms | 0.64; 0.85 | 69; 63 | 154; 128 |
| 40 million accounts, 150 s; 180 s with audits | 0.946; 0.930 | 137; 134 | over 200; 368 |
| One region of 195 machines: 60,000/s; without the barrier; 120,000/s | 0.93; 0.97; 0.90 | | over 200 |

Without the barrier 61 of 100 seeds failed, and without watches 4.

Rejected, on another set of machines, with every payee cached:

| | `on_time_share` |
| --- | --- |
| One commit, 4 ms rounds | 0.982, 0.978, 0.974, 0.975; 4 clients 0.966; 45 machines 0.974 |
| A stand-in for intents: each transfer also waits for a read at its payee's shard | 0.964, 0.920, 0.923, 0.964; with a lazy leader sync, 4 clients 0.854 and 45 machines 0.915 |
| That, with a leader that syncs only every 40 ms or when a follower is slow | 0.966 against 0.962. It saves 9% of a core, and commits take 1.1 ms longer. |
| The same with a 15 ms tick | 0.954 |

Intents and [carried credits](routed-credits.md) expose a payment to two machines, and one or two slow machines make most late payments.

## Each step

The same load, one run each, on three sets of 60 machines that shared a network of 198. That costs about three points; see below. The figures
include the first seconds, and no run had a violation. Each row adds to the one above.

| Commit | Step | `on_time_share` | Local p99, ms | Read p99, ms |
| --- | --- | --- | --- | --- |
| `72d9fb2` | | 0.334 | 188 | 122 |
| `97cd27b` | The lean leader | 0.302 | 217 | 139 |
| `e25becd` | The barrier | 0.707 | 146 | 267 |
| `de2a2fe` | 6 ms rounds, 30 ms between background messages, 50 ms between cuts | 0.778 | 94 | 170 |
| | [Raw system calls](driver-wake-ups.md) | 0.836 | 72 | 139 |
| `934f732` | [The payee table](payee-table.md), and other changes that landed with it | 0.957 | 56 | 145 |

## What went wrong

**Overload did not end.** With the barrier, `TestOverloadKeepsThroughputAndEnds` had a local p99 of 5,086 ms three seconds after the overload.
Rounds started at a fixed rate, however many had not passed yet. With at most five in flight it is 16 ms. The test is unchanged.

**Too many watches.** Rule 1 first required the account to be unchanged after the round. In `peak` a customer reads right after paying, and 3%
of the reads took a watch and a second round. A debit after the read's arrival does no harm if the read answers with a copy from its arrival, so
only a credit now forces a watch.

**Every other second was late.** On the network of 198 machines, seconds alternated between 0.988 and 0.93, as the prototype's had on 195.
Leader notices, status polls and the barrier's calls were suspected, and the notices were staggered to no effect. An idle machine without
EscrowDB showed the cause: the network's tunnel probes all peers every 2 s, which takes about 105 ms of each machine's core within the same 400 ms.
On a network of 66 machines the pattern is gone.
