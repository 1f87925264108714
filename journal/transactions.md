# Transactions

**Problem.** A transfer has one payer and one currency. An exchange, a fee from a second payer or an overdraft therefore took several writes, with a state between them that readers saw
and that a crashed client left behind. A sweep needed a read and a transfer, which raced with every other debit.

Payers are on different shards, and each shard alone may reduce its accounts' shares. So several payers need an agreement between shards, which no other write has.

## Decision

A two-phase commit within one region, whose outcome is stored as [ordinary transfers](#the-rules-in-full).

- **Each payer's part is a debit posting with ordinary credits.** Statements, the feed, refunds, audits, net changes and session tokens needed almost no change, and a consumer of the feed needs none.
- **The first payer's shard issues every record**, with one timestamp. Only its closed timestamp holds a cut back until they have all arrived. A credit that another payer's shard forwarded could miss the cut.
- **A reservation is replicated state of its shard, and no posting.** No read, other region or restore sees one, and an abandoned one leaves no history. It names the deciding account, not a shard.
- **A write that needs reserved money or a reserved ID waits**, and later reservations wait behind it. A refusal would otherwise rest on a debit that never happens, and break the real-time order. Grants leave reserved money alone.
- **The decider keeps the IDs of its reservations only in memory.** A new leader cannot use them, so "I do not know it", after a quorum round, proves that no decision will. A round of the credit barrier
  then brings any part that was committed. Neither a prepare record nor a recorded abort is needed.
- **`up_to` reuses the proof of a refusal.** Where the borrower would refuse, it lowers the amount to what the proof has left, and goes on borrowing that.
- **The first record on each shard stores the whole transaction.** A restore can therefore complete one of which anything survives. A replay asks each payer whether its part is in effect, since a summary may hide any of them.

## Options

None of the rejected ones was built.

| Option | Verdict |
| --- | --- |
| Two holds and two captures, in the client | A hold expires or is voided alone, and the captures have different timestamps, so a cut can split them. |
| Reservations as postings, with a settlement each | They would show as held money in every region, and a restore would have to decide the open ones. Every history reader would need two new kinds. |
| End an overdue reservation by committing a refusal of its ID | A leader's failure would refuse funded payments, finally. |
| Answer once every part is applied | A third commit. The credit barrier already makes reads wait for what is on its way. |
| Wait-die against deadlocks | It needs a common age, also between regions, where a deadlock passes through borrowing. A yield after 400 to 800 ms without an answer ends any deadlock, and costs only those that have one. |
| Answer once all reservations are durable, and decide afterwards | One commit instead of two, and the only way found to meet the target through gateways. But then the reservations together are the decision: recovery must read them all, reads must wait at them, and the answer needs a timestamp that no shard has issued yet. |

## Latency

The target is 0.95 on time for transactions with two payers, at 6,000/s beside `peak`. The simulator's one-core model ran a fifth of that in one region:

```
escrowsim --workload transactions --rate 13200 --regions 1 --accounts 20000 --single-core --charge-cpu --faults= --duration 4s --warm-up 1s --skip-verification \
  --shards 4 --nodes 12 --clients 4 --route-to-leaders
```

[Performance](../docs/performance.md#transactions) has the results. The second commit and its two hops add 10 to 13 ms. That fits into 30 ms where an ordinary payment takes 13 ms or less, and not through gateways.
The calls between leaders also cost each about 600 packets/s, which slows the other payments.

These were tried on the hub's first version, with 4 shards and 4 clients. None is in the code.

| Variant | Transactions on time | p50, ms | A leader's packets/s |
| --- | --- | --- | --- |
| Pairwise messages through proxies, before the [hub](hub.md) | 0.43 | 32.4 | 1,246 |
| **With the hub** | 0.85 | 25.1 | 1,722 |
| Reservations and their replies are sent unpaced | 0.87 | 24.5 | 1,746 |
| Reservations and decisions start a round early, as a client's batch does | 0.84 | 25.2 | 1,725 |
| They start a round 3 ms after the last, at any load | 0.75 | 25.5 | 2,240 |

Shorter waits cost packets, and the pace of the clients then takes the gain back.

## Ordinary payments

In the simulator, `peak` has the same latencies, messages and modelled CPU time with and without the change. `BenchmarkApplyTransfers` allocates as before, 9,039 times per entry. Its times on a loaded machine, 688 to 882 ns per
transfer before and 690 to 935 ns after, show no difference beyond their noise. A write tests once whether its shard has any reservation.

## Checks

The checker records a transaction as one transfer for each payer, so every existing rule applies. The rule `transaction` adds the amounts and the refused leg. Eight accounts exchange equal amounts only, so the sum
of half of them is constant unless a snapshot splits a transaction. 24 seeds under all faults had 3,801 confirmed transactions, 710 shortfalls, 2,017 yields and 883 abandoned reservations.

| Planted bug | First seed |
| --- | --- |
| `grant_takes_reservation`, `keep_abandoned_reservation`, `cut_splits_transaction`, `shortfall_without_proof` | 1 |
| `release_active_reservation` | 2 |
| `debit_spends_reservation`, `checkpoint_drops_reservations`, `token_omits_later_payers` | 5 |
| `restore_splits_transaction` | 7 |
| `pending_read_lacks_part` | 31 |
| `decision_precedes_reservation`, `remainder_keeps_stale_amount` | None of 40. Scripted tests of the decider catch them. |

## Wrong guesses

- In a cut-off region, each payer of a chain of remainders at first waited up to 1.5 s for the unreachable regions, so two exceeded the default timeout. The simulator's retries hid that, and an end-to-end test showed it. The wait
  now counts from the transaction's arrival.
- The time to a yield at first counted from the first reservation. A chain of shortfalls, each with its own barrier, could then restart although it was advancing. It now counts from the last answer.
- An attempt at first ended with its call. In one of about 200 seeds, two shortfalls in a chain together took more than the 2 s of each call, and every retry started over. An attempt whose reservation has waited
  for another region now gets 2 s for its next step, and the retry joins it. From the same state, that transaction then ended in its third call.
- A read with `allow_pending_credits`, and the feed, skip the credit barrier, so they could lack the confirmed part of a later payer. 104 seeds missed that, and a restore test found it. Both now wait for
  a round if there is a reservation, and the simulator follows a transaction with such reads more often.

## Limits

- A freeze at first [did not wait](bugs/freeze-misses-reserved-transaction.md) for a transaction that had already reserved the account's money.
- Each payer's amount rests on its own instant. Only [a refusal](bugs/covered-overdraft-refused.md) is proved for all of them at one.
- Each payer of a chain of remainders that falls short waits for its own barrier, one after the other. A long chain may need a retry.
- The audit's `payment_count` counts a transaction once for each payer that it has debited.

## The rules in full

A [transaction](../docs/transactions.md) is a two-phase commit within one region. Each payer's legs are its **part**, and the leader of the first payer's shard is the **decider**.

1. The decider asks each payer's shard for a **reservation** of its part. That is checked, borrows and is refused like a debit, but posts nothing, so no read and no other region sees it.
2. With all reservations, or one refusal, the decider commits the decision in its own shard, and answers the client.
3. That entry posts the first part. It sends the other parts and all credits as it would a transfer's credits, with one timestamp, so every cut has all or none. A part removes its reservation, and cannot fail.

A write that needs reserved money waits. The decider stores nothing before its decision, so a shard asks it about a reservation that is older than 300 ms, and releases one that
it no longer knows. A transaction that has had no answer for 400 to 800 ms releases its reservations until it gets one, which ends any deadlock.
A freeze or closure is **unsettled** on a shard while its account has an earlier reservation. The shard's markers say so, and its region does not count as having applied it.
A decider starts 128 transactions at a time, not counting those older than 100 ms, and queues the others by client.
