# The time of a refusal

## Problem

In `peak`, 2% of the payments are refused for lack of funds, so refusals decided the p99 of all payments: about 500 ms on one-core machines, against a target of 350.
A refusal should take at most its region's longest round trip, 190 to 250 ms, plus 100 ms. The median was 476 ms.

These are the stages on one core, where cuts are at least 50 ms apart. The times follow from the intervals, except where the next table measures them.

| Stage | About, ms |
| --- | --- |
| The commit that finds the share too small, and that of the refusal | 20 |
| The barrier waits for its interval of 80 ms | 30 |
| The nonce waits for a batch, and so does the answer | 25 each |
| The longest round trip | 220 |
| The peer's credit round | 25 |
| A cut of the peer includes its newest posting on the shard, and a cut here includes that one | 120 |

The last stage is spent on other accounts. The peer has hardly ever touched the debit's account.

## Options

Each row adds to the one above. The figures are from the simulator's model of one-core machines, with seeds 1 to 3 where there is a range.

```sh
go run ./cmd/escrowsim --workload peak --faults= --route-to-leaders --single-core --charge-cpu --clients 1 \
  --nodes 6 --shards 2 --rate 30000 --accounts 100000 --duration 4s --warm-up 1s --skip-verification
```

| Option | Refusal p50, ms | Borrow p50 | p99 of all | Messages for rights alone | Bytes for rights, without grants |
| --- | --- | --- | --- | --- | --- |
| Before | 474 to 481 | 360 to 370 | 485 to 493 | 810 to 910 | 202 kB |
| The barrier names its accounts, and each peer returns those without a posting beyond the asker's cut | 354 | 363 | 386 | 790 | 340 kB |
| **A requested barrier also starts just before a cut's batches** | **320 to 331** | 355 to 361 | **367 to 372** | 780 to 880 | 384 kB |
| Send the nonce and the answer at once | Not built. It would save about 40 ms, for packets to every region, which limit a busy leader | | | | |

`on_time_share` stayed at 0.988.

## Why an account check is enough

A refusal needs the postings of one account that were confirmed before the barrier started. A peer answers after the same credit round as for the nonce, so it has all of its own.
If none is above the timestamp that the asker had applied, the asker has them already. The drawdown then bounds the balance as before.

- The check counts only once **all** peers have returned the account. A cut also brings a silent region's grants to a reachable one, which `rights_unavailable` needs.
- A peer returns nothing while it is closed or has overdue holds, and reads at most 8 postings of an account. The barrier's cuts then decide, as before.
- The simulator catches a check that ignores postings (seed 2), one that needs a single peer (seed 1), and one without the credit round (seed 44), each as a false refusal.

## What failed

With a check in every barrier, and a barrier before every cut's batches, a dry hot account spent 14.6% of the bytes between regions on rights, against a limit of 5% and 3.9% before.
Cuts are 20 ms apart on larger machines, so barriers now start with the batches only where cuts are at least 40 ms apart (6.5%). And a second check of an account waits for the first,
or for 42 further debits (4.8%). That test has the default tuning. On one core, the bytes of nonces, checks and requests have almost doubled, to 3 per payment.

## What stands in the way

- **A borrow misses its target** of the donor's round trip plus 80 ms: its median is 360 ms, and no round trip exceeds 250. A grant is a posting, so it needs both cuts, and its request waits for a batch.
  With 1.2% of the payments borrowing, that now decides the p99. Only a grant that is spent before its cut would be faster, and every cut would then have to include the grants of its debits.
- A hot payer that runs dry gains almost nothing: with `dry-payer` for 7 s, the median refusal went from 571 to 566 ms, and the p99 of all payments from 898 to 812.
  The likely cause is that the regions keep spending and lending its last funds, so its checks fail.

## The rules in full

A refusal for lack of funds or an unknown account must allow for the other regions' postings in flight. So the shard first passes a **barrier**:

1. It asks each peer for the timestamp of its newest posting, and waits for a cut that covers the answers. It needs no cut if every peer also reports that the account has no newer posting.
2. The shares may by then include a later debit without an earlier credit. So the shard adds back the debits that may have followed the barrier's start, and repeats the barrier unless the funds were too small even so.
3. If that fails, it asks the peers by how much they can have raised the balance at one instant. They leave out each credit that a waiting debit has spent at once.

A peer is **unreachable** if for 1.5 s none of its nodes has answered, either this region or a third one that this region reaches. The leader's own
pauses do not count. A debit that the reachable rights do not cover is then refused with `rights_unavailable`, once a heal before its arrival is ruled out. That takes 0.5 s
if UDP probes from this region and the reachable ones stay unanswered, and otherwise 1.5 s. If a peer answers, but has had no leader or
no cut for 5 s, the debit gets a retryable error.
