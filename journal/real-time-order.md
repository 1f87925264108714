# Checking real-time order

## Problem

Confirming a transfer before the payee's shard has its credit needs a checker that sees every way to get that wrong. The
[interval bounds](checker.md) accept a read that has a later debit but lacks an earlier credit, a credit that disappears
between two reads, and every `local_only` refusal.

## Rules

| Option | Result |
| --- | --- |
| Bounds at one instant, from a monotonic stack | Kept. It works at any concurrency, for refusals too. Snapshots are exempt: a cut orders concurrent postings by timestamp. |
| Minimum totals that earlier reads imply | Kept, as `monotonic_read`. Concurrent debits weaken it. |
| A search for the subset of at most 10 uncertain postings that a read shows | Kept. It finds what hides behind a concurrent debit, and concurrent reads that disagree on the order. |
| `local_only` refusals against the region's confirmed credits | Unsound under the `demand` policy, which may grant a credit away at any time, unseen by clients. Kept for policies that push nothing, on accounts that never borrow. Every fourth seed uses `even`. |

`BenchmarkRecordAndCheck` with 36 million transfers and reads, one run each on one core of a loaded machine, went from 100 s and
8.4 GB to 136 s and 8.0 GB.

## Traffic

The rules were the easy part. With the planted bug `confirm_before_credit`, the first traffic produced no refusal at all.
Cells count the seeds, of 40, on which a rule fired.

| Version | Any | `read_bounds` | `read_order` | `monotonic_read` | `history` | `statement` | `local_refusal` | `false_refusal` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Payees read and spend at once; `loss,reordering` | 16 | 7 | 12 | 2 | 7 | 0 | 0 | 0 |
| The new fault `local_delay` instead | 18 | 9 | 13 | 0 | 11 | 2 | 1 | 0 |
| Longer delays on fewer links, and 2.5 times the traffic | 29 | 18 | 22 | 10 | 25 | 11 | 4 | 0 |
| With the corrections below | 29 | 23 | 27 | 17 | 28 | 18 | 8 | 3 |
| The same with `loss,reordering` | 26 | 19 | 22 | 10 | 16 | 10 | 7 | 1 |

A seed with one shard cannot fail, and only 10 of the seeds check `local_refusal`. The `payee` workload at 10 payments/s at
first passed 8 of 8 seeds with the bug, which exposed the first three of these mistakes. It now fails all 8.

- A simulated request that followed an answer had the same time as that answer, and equal times count as concurrent. So no
  immediate read without a token had ever been required to see its write. Answers are now dated 1 ns earlier.
- A payee spent exactly its credit, so a read with neither equalled a read with both. It now leaves one unit.
- Credits from several regions are never certain in the reading one. A payee is now paid at its home.
- On a busy shard, a later posting makes a barrier wait for a missing credit by accident. A fifth of the seeds now pause the other traffic.

Still weak: this bug never caused a refusal of a payee's spend in another region, probably because the barrier's cut waits for
the same delayed link as the credit. A change to barrier answers needs its own planted bug or scenario.
