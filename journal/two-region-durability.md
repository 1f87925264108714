# Durability in two regions

## Problem

A write was confirmed once its own region had it. Destroying that region lost everything of the last 100 to 300 ms, or of a whole partition, unless
the clients' record was replayed. A bank wants to pay more time for a large payment, and have it survive by itself.

## What the answer waits for

The write commits as before, and only its answer waits. A commit across regions would need a way to abort, and would stop in a partition.

| Condition | Verdict |
| --- | --- |
| A peer has committed the payer's record | Too weak. The credit, or the credit that funded the debit, may be on another shard, and a restore then needs an unfunded advance. |
| A peer has applied a cut that covers it | Too weak in a catch-up: a net change has the balance, but neither the ID nor the entries. |
| That, and the peer's history of the payer's shard is complete up to the record | Too weak and too strict. The payee's shard may still have only the net change. And after a long partition, every new write would wait for the whole backfill, which takes minutes at 640 KiB/s. |
| **One peer has applied the cut, and on each shard of the write its timestamp is outside the missing range** | Chosen. The records after a net change are stored whole, and a restore keeps them. |

So a shard's **coverage** of an origin is three timestamps: the cut's component, and the two ends of the missing history. No offset is needed, so a retry costs no further lookup.

The other shards of a write are asked by a call within the region. The coordinator could instead combine all shards' coverage, which needs no call per write. But then one shard's
backfill would delay all writes, and every report and cut would grow, also without such writes.

## Decisions

- **A refusal waits too.** It is final, and a client acts on it, for example by paying another way. If it were lost, a delayed repeat could be confirmed after the restore.
  The cost is that a cut-off region gives no final answer to such a request. A read, or a repeat without the field, shows the local outcome.
- **The request waits until its timeout**, also if no peer is reachable. Failing at once would fail the first retry after a heal, and invite rapid retries, each a Raft entry.
- **No rejection before the commit.** A freeze or a deposit with the option must still take effect in a cut-off region.
- **The wait is not overload.** The leader tells the router when the write has committed, and the router then stops counting it. Such writes and their queries may take three quarters
  of a node's 131,072 calls. Beyond that they are rejected, or get `not_replicated` at once. A router's repeat of a waiting call does not wait again.

## Time

The limit is the nearest round trip plus two commits. In simulated time, with five regions and `peak` at 3,000/s, the p50 of a transfer in ms is
(`go test ./internal/testtools/sim -run TestMeasureDurability -v -measure-durability`):

| Region | us | eu | sa | ap | af |
| --- | --- | --- | --- | --- | --- |
| Nearest round trip | 80 | 80 | 120 | 160 | 140 |
| Coverage only in the regular status, every 100 ms | 183 | 193 | 239 | 282 | 268 |
| **Also a status after each cut, while the peer waits** | 135 | 135 | 181 | 226 | 203 |
| One-core tuning, regular status | 247 | 253 | 310 | 353 | 342 |
| **One-core tuning, a status after each cut** | 208 | 226 | 239 | 299 | 270 |

An idle cluster differs by less than 10 ms, or 25 ms with the one-core tuning. The other shards are asked at the commit, not after the payer's shard is covered, since they must request their statuses in time.

What remains above the round trip is the cut protocol, once in each region: the credit's delivery, a report, the wait for the cut interval, and the commits of the coordinator and the shard.
That is 55 ms at an interval of 20 ms, and 130 ms at 50 ms, so one-core machines miss twice the limit where the round trip is below about 110 ms.
A cut out of turn would remove the waits. It was not tried: a steady trickle of such writes would raise the rate of cuts, and every shard pays for those in packets.

Real processes ran as two regions, 80 ms apart, on three cores of a machine with a load average near 100. docs/performance.md has the interfaces at 200/s. These are single runs:

| Run | Ordinary | `two_regions` |
| --- | --- | --- |
| SDK at 10,000/s, p50 | 8 ms | 226 ms if all have it; 179 ms if 1% do |
| The same, CPU time per payment | 202 µs | 201 µs |
| The same, bytes between regions per payment | 91 | 94 |
| `escrowdb deposit`, median of 21, with the start of the process | 33 ms | 166 ms |
| `escrowdb import` of 200,000 accounts | 2.1 s | 3.9 s |

At 10,000/s the three cores were nearly saturated.

## Cost for ordinary payments

They get no further message or allocation in the core. Each status has about 12 bytes more, and a JSON response the 24 bytes of an empty `replicated_regions`.
Encoding that list first cost an allocation, 41 instead of 40 in `BenchmarkJSONRequest`. Without the allocation for any empty list, there are 39.
While a shard has waiting writes, its peers send it a status per cut. At 200/s with a fifth of them waiting, that raised the bytes between regions from 340 to 510 per payment.

## What the tests found

- The drawn losses passed 100 seeds, but a random run rarely has a net change on the payee's shard alone. A scripted run now has, and catches both planted bugs about coverage at once.
- `bench`'s JSON client dropped the field, which the checker's rule reported. Its duplicates also lacked it, so their faster answers counted as those of the payments.
- An unknown name of an enum in a JSON body got an error without the field's name. No body of a payment had had an enum before.
