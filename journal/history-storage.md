# History and the idempotency index: append-only logs or Pebble

## Problem

Every replica stores both postings of every payment, finds a payment by its ID, and lists an account's entries. A payment is
applied on 15 replicas, and the target is 1.4 µs of CPU on each. The design started with Pebble.

## Options

| Option | Layout |
| --- | --- |
| Logs (**chosen**) | A log of postings, and a log of 18-byte arrivals that chains each account's postings. A hash index (idempotency-index.md) holds the payment IDs and every 128th posting of an account. |
| Pebble 2.1.7 | Two databases: (ID, account) to ordinal, and (account, ordinal) to posting. No write-ahead log, 32 MiB memtables, a 256 MiB cache each, Bloom filters, batches of 10,000 payments, reused iterators. |

`BenchmarkHistory` in internal/storage drives the production `Log` and `Index` in the ledger's layout, without the ledger. The
Pebble variant implements the same interface in the commit "Benchmark history storage on Pebble", which the next commit removes.
It was not wired into a node.

## Measurements

`go test ./internal/storage -run - -bench History -benchtime 1x`, with `GOMAXPROCS=2`, on a 32-core AMD EPYC at load 60 to 90.
10 million transfers, so 20 million postings of 40 bytes and 30 million Pebble keys, from 1,000,000 uniform payers to 10,000
Zipf payees. All files were in the page cache. The stores ran alternately, three times, and every answer was checked.
Figures are the process's CPU, flushes and compactions included. They include generating the payment, about 0.3 µs per lookup.

| | Logs, ordered IDs | Pebble, ordered IDs | Logs, random IDs | Pebble, random IDs |
| --- | --- | --- | --- | --- |
| Append a posting, µs | 0.70, 0.79, 0.77 | 9.0, 8.7, 8.5 | 0.70, 0.73, 0.77 | 12.7, 12.0, 11.7 |
| Look up a new ID, µs | 0.31, 0.32, 0.32 | 0.36, 0.40, 0.44 | 1.8, 1.5, 1.8 | 5.1, 6.1, 3.5 |
| Look up an old payment, µs | 14, 13, 12 | 35, 36, 38 | 16, 13, 15 | 43, 41, 34 |
| Page of 100 entries, µs | 1,268, 1,115, 1,034 | 35, 37, 60 | 1,266, 949, 1,144 | 41, 54, 48 |
| Disk bytes per payment | 137 | 129 | 137 | 135 |

## Choice

A payment is two postings and, where it is decided, one lookup: about 1.8 µs with logs against 18 µs with Pebble for
time-ordered IDs, and 3.2 against 29 µs for random ones. On 15 replicas, Pebble's appends alone would take 260 to 360 µs per
payment, or 16 to 22 cores at 60,000 payments/s.

- **Pebble lists entries about 25 times faster.** It has sorted an account's postings together, while the chain costs two
  scattered reads per entry. That sorting is what its appends pay for. Logs use less CPU in total until there is one page
  read in a region per 16 to 23 payments worldwide (3 replicas append, one reads).
- **Wrong guess: time-ordered IDs would make Pebble competitive.** They make its ID lookups as cheap as the hash index's, but
  history is keyed by account, which is random whatever the ID.
- **Disk use is equal.** Pebble's compression saves about what its keys cost.
- **Not measured:** history larger than the page cache. A page would then take up to 200 dependent disk reads with logs and
  a few with Pebble. The node reads them on its event loop.

## The files at b49466a

| File | Content |
| --- | --- |
| `wal.*` | Raft entries, votes and checkpoints of all groups; the node's identity; its witness records |
| `shard-N.stream-R` | The replication stream of origin R: history, backlog and staging area in one |
| `shard-N.arrivals` | 11 bytes per applied posting, in order of arrival, chained by account |
| `shard-N.index.run-*` | Hash index from payment IDs, and from every 128th posting of an account, to arrivals |
| `shard-N.image-*` | A copy of the account table, which bounds the replay at start-up |
| `shard-N.sums-P-R` | During a partition, the sums of origin R that peer P lacks. It is a cache, and is ignored if damaged. |

Every block has a checksum. The logs are append-only and have the
same bytes on a group's replicas; the index and the in-memory account table are functions of them. So a checkpoint only
syncs the logs and records their lengths. A Raft snapshot is the same small record, and its receiver fetches the log
suffixes that it lacks. Until it has caught up, the leader retains up to 64 MiB of Raft entries for it.
The state at a recent cut is the live state less the newest arrivals. A few hundred **time marks** in the checkpoint tell an audit at
a cut-off, and a feed with a start time, which arrivals they can skip.

A posting of a transfer takes about 30 bytes plus the other account's ID, if its payment ID is time-ordered as the SDK mints
them: such a name is packed into 12 bytes, and any other is stored as text. Raft entries pack stream records further.

An account is a 64-byte row (with five regions) in memory that holds no pointers, addressed by owner region and counter.
