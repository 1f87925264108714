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
