# The payee table

## Problem

A transfer needs its payee's key and currency before its one commit. A node that lacks the payee's shard asked that shard's leader,
unless the payee was among 65,536 cached ones. With a million accounts that is nearly every transfer, and it exposes a payment to a
second machine. On 60 one-core machines, a prototype had an `on_time_share` of 0.928 without a table and 0.978 with one.

That prototype had an unkeyed 64-bit hash, so a client could have opened two colliding IDs and redirected payments. It took about 27
bytes per entry. Only leaders filled it, from other leaders and outside the background budget, and payments were late meanwhile.

[A later change](payee-slices.md) removed the limit of 2^26 entries and the separate cache.

All figures below are from a shared 32-core machine with a load average of 30 to 120, so the times are pessimistic and noisy.

## The entry

| Option | Result |
| --- | --- |
| Store the IDs | Exact, but 10 to 130 more bytes per entry and a second cache miss. Not built. |
| The source hashes with a key from the request | 14 bytes per account in a page, but the key leaves the node, and a follower hashes each account once per requester. Not built. |
| **Pages carry IDs, and the requester hashes** | The source only copies. SipHash-128 is about 20 ns of an insert. |

An entry is 14 bytes: 80 bits of the hash, 22 bits of the key, and a 10-bit index of the pair of the key's other bits and the currency.
The partition gives 12 more hash bits. A lookup is compared, in effect, with every entry, so a false match has a probability of at
most 2^26 / 2^92. Accounts beyond 2^26, or beyond 1,024 pairs (13 currencies at 20 million accounts of one owner on one shard), are misses.

Nine entries make a 128-byte bucket. A partition grows by a fifth at 92% load, and the 4,096 partitions use different sequences of
sizes, so that their growth is spread evenly. At 30 million entries one growth moves 7,300 entries and frees 120 KB. Over a whole
fill, the garbage is about five times the final size.

`go test ./internal/core/shard/payeetable -run - -bench Table -benchtime 1x`, on one core with `GOGC=10`:

| Entries | Bytes per entry | Insert, with growth | Lookup | Lookup in a prefetched batch of 32 |
| --- | --- | --- | --- | --- |
| 1 million | 17.3 | 338 ns | 291 ns | 119 ns |
| 10 million, four runs | 16.8 | 216 to 304 ns | 369 to 489 ns | 146 to 172 ns |
| 30 million | 16.7 | 277 ns | 477 ns | 146 ns |
| 30 million, three runs at a load average above 100 | 16.7 | 550 to 579 ns | 772 to 835 ns | 230 to 245 ns |

The estimate was 90 ns per insert. Cache and TLB misses and growth take most of the rest. A page of 2,048 accounts took 0.39 to 0.55 ms at
the median, so pages have 1,024. Storing in each bucket how many full ones an insert can skip gained nothing that the noise let through
(237, 323 and 291 ns against 304, 243 and 296), and was dropped.

## The fill

One region of 12 nodes and 4 shards, each node pinned to a core. `bench` opened 8 million accounts and then ran `peak` at 3,000/s,
during which one node was killed and started. Each row is one run.

| | Import | Table after the import | Lookups | Refill after the restart |
| --- | --- | --- | --- | --- |
| The budget, and steps in proportion to the import | 280,000 accounts/s | full at the next sample, within 2 s | 0 | 70,000 entries/s: 7 minutes for 30 million |
| Also one page per tick in a node's first 150 s | 310,000 accounts/s | the same | 0 | 250,000 entries/s: 2 minutes for 30 million |

The times for 30 million are extrapolated. The budget alone cannot keep up with an import of 333,000 accounts/s: a node must insert
250,000 entries/s, which is over 6% of a core at these costs, and the budget has 5% for all its tasks. So a node estimates the other
shards' openings from its own, and copies up to three times as many outside the budget. A few openings per tick earn no step.

An idle node polls one shard per 100 ms. A new account is thus in the table after 0.3 s with 4 shards, and 6.4 s with 65.

An answer with more than 64 accounts takes the bulk connection. On the live one, a proxy would carry it inside a Raft message and delay
that round, or it would wait for the message spacing. The price is that the follower's own route to the requester is direct for 2 s.
No route between leaders changes.

The first memory limit only stopped the requests, and dropped a table that was well above the limit. With a small limit, the pages in flight
were enough for that, and the scenario `memory_limit` showed the node refilling forever. The limit now applies to each page.

## A restart at full size

On 60 one-core machines with 40 million accounts (`d17cc27`), a restarted region's shards had 0.51 to 0.75 on time, and only 0.87 to 0.94 after 280 s. The run's
368,563 payee lookups fit those late payments, so the table was most likely still filling, on leaders that were about half idle. Pages now also use the backfill budget, which
grows with idle CPU time. The effect is not measured.

## Restores

An entry, like one of the cache, is never invalidated. A replica applies only committed openings, and a region changes no key afterwards,
with one exception: after its own restore it assigns the keys of its lost openings again. That restore ends every process of the region.
Another region has applied only openings that the restore keeps, since it takes the longest copy of each stream after the fence.

What remains is an old page that reaches a new process, and the fence rejects its envelope. `TestNoPayeeEntryOutlivesALostOpening` repeats such
pages, and without the fence a transfer to the lost account is confirmed. Its first version passed without the fence, because it repeated them only to followers.

## The rules at b49466a

From cluster version 4, every node with a shard replica copies the keys and currencies of the accounts of the shards that it lacks. Keys are
counters and never change, so it asks a follower for the accounts from a counter on. Each **page** of 1,024 accounts raises the node's observed
clock to its source's, so that no cut holds a credit without the payee's opening. A node polls one shard per 100 ms (10 ms during an import), and drains a backlog at once.

An entry is found by 92 bits of a SipHash of the ID, whose key never leaves the node, so a false match is less likely than 2^-66 per lookup.
The table was only in memory, and ended with its process. That made it safe across a restore, which reuses the keys of lost openings. It is [stored](region-restart.md#the-stored-payee-table) now.

Pages are background work at both ends. A node exceeds that budget during an import, in proportion to the openings, and by one page per tick in its
first 150 s, which refills about 250,000 entries per second.
