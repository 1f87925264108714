# Where holds and refunds keep their state

## Problem

A capture needs its hold's remainder, and a refund the total refunded so far. Accounts and the index are functions of
the history logs, a Raft snapshot carries only small state, and memory must not grow with history. Open holds may be
millions, and any old payment can be refunded. Ordinary payments must not get slower.

## Options

| Option | Result |
| --- | --- |
| A map of open holds and refunded totals in the replicated state | Not built. Refunded totals grow with history, and every checkpoint and snapshot would carry all open holds. |
| All follow-ups of a payment under one index key | Not built. The index is a multimap without deletion, so the nth partial capture would read n values, and equal hashes cluster in its memtable. It would need a limit on the parts. |
| Each follow-up stores the state that it leaves, and is indexed under its payment and a sequence number | Chosen. Doubling and bisecting finds the last one: one missed lookup for the usual first capture, and a logarithmic number after many. |
| Index credits, so that a refund finds its original on its own shard | Not built: a second index insert for every transfer on 15 replicas. The refund asks the payer's shard instead. The answer is immutable, so it can travel in the write command. |

Expiry needs the deadlines in memory, and has [since](open-holds.md) got all that it posts there. They are a B-tree of (deadline, stream offset), 16 bytes per hold in pointer-free
leaves, on the owner region's replicas only. A heap cannot delete a captured hold, and a Go map cannot be copied into an
image in steps and deterministically. Insertion and deletion are idempotent, so replay over a fuzzy image is right
without knowing which postings the image includes. The same holds for the freeze register.

Deadlines are compared with the shard's hybrid clock, not with wall time alone. That clock is in the replicated state and
never goes back, so a hold cannot reopen after a change of leader. It can lead the owner's wall time by the clamp's 500 ms.

A freeze lets existing holds be captured: the merchant has already delivered against the authorisation.

## Measurements

32 shared AMD EPYC cores, with other work running.

| | Runs |
| --- | --- |
| Applying one transfer in the ledger, before holds existed, µs | 4.05, 3.19, 3.36, 2.81, 3.46 |
| The same after, alternating; no allocation in either | 3.07, 2.96, 3.25, 2.90, 2.78 |
| Expiring 1,000,000 holds with one deadline, on an in-memory disk (`BenchmarkExpireHolds`), µs per hold | 2.4, 3.2, 2.2 |

A leader proposes 512 expiries per entry and one such entry at a time, so an entry delays payments by under 2 ms.

## What failed

The first version lost the credit of every capture made in the payer's home region. A proposed write carries a refusal
to fall back on, and the code that lists a capture's payee took that for an actual refusal. The ledger's tests passed,
because their fixture left the fallback empty. The simulator's conservation rule found it on the first seed. The fixture
now proposes writes as the leader does.
