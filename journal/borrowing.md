# Borrowing and barriers

## Messages

`peak` at 20,000 payments/s sent 8,700 rights messages/s, at about 100 µs of CPU each. Every round of borrow requests sent a
barrier to all four peers, and was repeated every 125 ms. Three changes, measured together:

- A debit that the visible rights cover starts no barrier for 350 ms. Only a refusal needs one.
- Nonces and answers travel in replication batches and statuses. An idle link gets its own message, at most every 90 ms.
- A request to a donor is repeated only if the amount, the donor's share or the priority changed, or after 400 ms.

| | Before | After |
| --- | --- | --- |
| Simulator, `retail`, 10 s at 2,000/s: messages | 14,857 | 799 |
| The same: p99 of all answers | 293 ms | 305 ms |
| Simulator, `hot`, 30 s: messages | 2,070 | 320 |
| Dev cluster, `peak` at 20,000/s: messages/s | 8,700 | 626 |

The "after" column includes the new placement policy. An uncontended borrow still sends its request in the same turn.

Comparing whole rounds was not enough: each arriving grant changed the round, so four borrows of whole balances sent 9 messages on one
link. Comparing per donor sends 4.

With a nonce in every batch, barriers were 8% of the bytes of a hot account that ran dry at 1,000 withdrawals/s. A barrier now waits
for 10 requests or 60 ms, which brought that under 5%. Smaller postings took it back to 5.1%, so the limits are now 14 and 80 ms.

## When a peer with a working link is unreachable

The first rule was 1.5 s of a debit's wait without a cut from the peer. On a busy dev cluster with `loss 5`, that refused 5 of 30
covered debits in one run. It is rare: 1,500 further debits had no refusal, and their slowest took 1.45 s. Statuses and replication
use separate TCP connections, and one stalled connection of any shard stops the region's cuts while every link is still up. A refusal
is final and a timeout is not, so cuts must now stall for 5 s. A silent link still counts after 1.5 s, so partitions are answered as
before. The cost: in the first 5 s after a peer loses the majority of another shard, a debit that needs it times out.

### After a heal, and during an election

The simulator showed two more causes of false refusals:

| Case | Cause | Fix | Covered debits confirmed, before and after |
| --- | --- | --- | --- |
| No cut for 8 s after a heal | The 5 s had passed in the partition, and only a net change arriving on the same shard suspended the rule. | No peer is stalled for 15 s after any heal or net change. The first status from a peer makes it reachable. | 0 and 10 of 10 |
| The peer's shard has no leader for 3 s | Only leaders sent statuses, so an election was as silent as a partition. | Followers acknowledge statuses, which extends the 1.5 s to at most 5 s. | 0 and 6 of 6 |

The second is the probable cause of 489 false refusals on 60 machines, where five leaders' machines were destroyed at once.

The first was not what `scripts/bench-catch-up.sh` had shown in the second and third second after a heal, as far as I can tell: at
3,000 payments/s the old code had no such refusals. The script assumed that the load starts when an audit first shows a payment. With
a million accounts on four cores, the heal was really 3.7, 5.6 and 9.1 s later in the per-second figures than it assumed. It now
uses the load's start time. The two of those runs whose load outlasted the heal had no false refusal after the second of the heal.

### One failure detector

These rules were five limits in two packages. `link.failureDetector` now has two deadlines per peer, which five events postpone, and four
limits. The decisions are the same: 60 simulator seeds gave identical counters, and no existing scenario file changed.

### The rule cannot affect safety

An argument from the code, by a model that did not write it. Assume that the failure detector returns arbitrary values.
These are all its uses:

| Use | Effect of a wrong "unreachable" |
| --- | --- |
| `findRefusal` | Proposes `rights_unavailable`. A refusal changes no share. `applyWrite` looks up the ID first, so it cannot replace an earlier outcome, and it is committed before it is returned. |
| `awaitOwner`, the forwarder | A retryable error, which decides nothing |
| `barrier.flush` | No nonce is sent, so the peer stays uncovered |
| `placer.GetView` | Other grants, each of which the donor's ledger checks against its own share |
| The freeze reply, the status | An earlier reply. `applied` comes from the peers' acknowledgements, not from the link. |

`insufficient_funds` and `account_not_found` need `peerCovered`, which `getPeerState` tests first and which only a barrier answer
under an applied cut sets; `internal/testtools/model` checks that rule. A confirmation needs the local share in the state machine, which
has no link state. No timeout reclaims a grant. A wrong "reachable" only makes a request wait until its deadline. So the rule
trades the liveness promise against the time to a final answer, and nothing else. It was not added to the model, where it would
be a step that changes no state.

## Reporting a borrow after a change of leader

`cross_region` was the state of one call at one leader. If the rights arrived during an election, the next leader executed the
repeated call at once and reported a local payment. So did any retry that found the stored outcome.

| Option | Result |
| --- | --- |
| A flag in the posting | Exact for as long as the history, but it changes the disk format, and the next leader must still learn it. Not built. |
| An interim reply that tells the router | Lost if the router's node is the one that fails, which is the usual case, since the SDK sends to leaders. Not built. |
| **Every replica keeps the hashes of recent deferred writes** | The first attempt is already a committed command, so it costs no message and no disk space. |

With the leader killed 20 to 200 ms into a borrow, in steps of 30 ms, four of seven cases reported false before, and none after.
The set also replaces two special cases for debits that had timed out.

## Thin accounts

`circular` at 500 payments/s with few accounts is overloaded by design: 8 accounts hold 28 payments in all, and most payments must
first move money between regions. Balances stay above the amounts, so the queued debits cannot be refused. The table gives p99.9 in
ms, and in brackets `on_time_share`, for 8 s in the simulator with seed 3. All rows ask every region after 350 ms, which alone took
100 accounts from 1,558 to 1,313 ms over 20 s.

| Local share reserved for | 8 accounts | 30 | 100 |
| --- | --- | --- | --- |
| Every older debit | 6,649 (0.02) | 2,327 (0.13) | 1,251 (0.29) |
| The same, with requests every 50 ms | 7,304 (0.02) | 2,784 (0.11) | 1,002 (0.29) |
| The oldest debit | 5,393 (0.03) | 2,349 (0.13) | 1,251 (0.29) |
| The oldest, once it is 600 ms old | 5,326 (0.05) | 1,901 (0.20) | 1,251 (0.31) |
| Nothing | 2,499 (0.13) | 1,504 (0.22) | 1,161 (0.33) |
| **Debits at least four times as large** | 2,842 (0.12) | 1,533 (0.23) | 1,173 (0.31) |

I expected faster requests to help. With few accounts they made it worse, since more of the money was in flight. What helps is to
spend a credit where it lands: in strict order it waits beside a slightly larger debit, and is then lent away. Reserving nothing
would let a stream of small debits starve a large one, so the last row is the choice. The order between regions is unchanged.

This still misses the goal of 1.2 s. Refusing a debit because older ones claim the balance would meet it, but the older ones may be
refused too, which would make that a false refusal.

### Repeated calls

The router repeats a call every 700 ms, and each repeat was queued as another debit: 4,011 payments made 5,772 queue entries. A repeat
now waits behind the first attempt and claims nothing. The table gives p99 / p99.9 in ms, for 8 s with seeds 3 and 4. The p99.9 is
the fourth slowest payment, so it is noisy. The later rows all include the first change, and none was kept.

| | 8 accounts, seed 3 | 8, seed 4 | 30, seed 3 | 100, seed 3 |
| --- | --- | --- | --- | --- |
| Repeats queued | 1,877 / 3,342 | 3,212 / 4,766 | 1,271 / 1,808 | 898 / 1,269 |
| **Repeats wait behind the first attempt** | 1,862 / 4,544 | 1,686 / 1,944 | 1,164 / 1,597 | 910 / 1,240 |
| Each region reserves for its oldest debit after 600 ms | 6,113 / 6,928 | 5,926 / 6,553 | 1,352 / 2,495 | 874 / 1,190 |
| The same after 1,200 ms | 5,449 / 6,197 | 5,319 / 6,419 | 1,207 / 1,772 | 910 / 1,240 |
| After 600 ms, unless a peer has asked for an older debit | 3,075 / 5,423 | 2,097 / 3,558 | 1,270 / 1,884 | 860 / 1,264 |
| The same after 1,500 ms | 2,480 / 4,908 | 1,904 / 3,667 | 1,140 / 1,600 | 910 / 1,240 |

Every reserve by age made 8 accounts worse. The likely cause: 40 queues that each keep most of a payment hold nearly all the money,
so more debits age, and those reserve too.

### Moving less

I next expected standing requests to help: a donor remembers a request for 200 ms, and fills it as credits arrive. That doubled the
grants and made everything worse, which suggested the opposite. With 8 accounts, each gets a credit in each region every 100 ms,
sooner than any grant. Each row is seeds 3 to 6 for 10 s. The other payments are justified refusals.

| 8 accounts | p99.9, ms | Confirmed | `on_time_share` | Grants per payment | p99.9 with 100 accounts |
| --- | --- | --- | --- | --- | --- |
| Before | 2,139 to 2,476 | 0.69 | 0.13 | 0.67 | 1,031 to 1,207 |
| Standing requests | 2,894 to 3,507 | 0.47 | 0.07 | 1.22 | 970 to 1,065 |
| A barrier at once | 2,325 to 2,591 | 0.68 | 0.14 | 0.67 | 1,054 to 1,213 |
| Never asking every region | 1,683 to 2,335 | 0.77 | 0.16 | 0.53 | |
| Requests every 250 ms | 1,613 to 1,837 | 0.76 | 0.17 | 0.39 | |
| Yielding only to a debit that is 200 ms older, or 1 s old | 1,526 to 2,397 | 0.75 | 0.16 | 0.46 | 1,374 to 1,568 |
| The same with 500 ms | 1,361 to 1,579 | 0.81 | 0.20 | 0.27 | |
| **Counting on expected credits** | 1,300 to 1,493 | 0.82 | 0.21 | 0.23 | 1,164 to 1,209 |

A fixed margin hurts where credits are rare. So the last row measures each busy account's local credits. A debit that 0.5 s of them
cover yields only to one that is 1 s old, and the region borrows less by that amount. It still misses 1.2 s.

That row also lets a request on a busy link wait up to a cut interval for a batch to carry it. By itself, with 100 accounts, that took
the busiest link from 47 to 17 messages/s and rights from 36.5% to 31.1% of the bytes, and added about 40 ms at p99.

## The rules at b49466a

Since then, the 90 ms limit on an idle link is gone, and a request is repeated after 450 ms ([time constants](time-constants.md)).

A debit above the local share waits at the leader, which asks the richest regions for the shortfall, through a third region if
the direct link is down.

- If regions compete, the oldest waiting debit that the balance covers gets the rights.
- If half a second of a busy account's credits in a region cover a debit, that debit yields only to one that is 1 s old, and the
  region borrows less by those credits.
- In one region, a debit of up to a quarter of a waiting one cannot take the rights collected for it, once a cut of its lenders has arrived. Larger debits may overtake.
- After 350 ms the debit asks every region.
- A lender subtracts the grants that the borrower has not applied, however old they are. A new leader lends only to a region that has
  applied its predecessors' postings, except their [last second](slow-machines.md#the-cost-of-a-handover). So a region whose cuts are paused takes its shortfall once, and again only
  after changes of the lender's leader within that second.
- A refusal needs a barrier, which takes a round trip to the farthest region.
- Under load, requests and barriers travel inside replication batches, which delays a request by up to one cut interval.

A peer is **unreachable** in two cases:

- The same shard there has been silent for 1.5 s, in either direction, and no third region can relay. While its followers
  answer, as during an election, the limit is 5 s.
- The peer's component of the cut has not advanced for 5 s, and in the last 15 s no link has
  healed, no net change has been arriving, and this shard has kept its leader.

## The rules in full

A debit above the local share waits at the leader, which **borrows** from the regions that hold rights. If regions compete, the oldest
debit gets them, but for up to 1 s a steady stream of local credits goes to the debits that can still be on time, and for another second to the small ones among them. On an overdrawn account, a region whose own credits cover its debit borrows only idle rights.
