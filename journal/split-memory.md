# The memory after a split

## Problem

Both halves of [a split](split.md) continue the parent's account keys, which are dense. So each kept about 95 bytes for every account of the other half: its row, its ID, its slot in the key index and its cached balance.
A cluster that had outgrown its memory gained nothing by a split.

## Options

Replicas compact at different times, so nothing that is replicated or archived may depend on what is dropped.

| Option | Memory after one split; two | Verdict |
| --- | --- | --- |
| Assign new keys | 50%; 25% | Not built. Every stored posting, hold and payee table has the old ones. |
| Drop foreign accounts altogether | 50%; 25% | Not built. A late posting from another region continues its account's chain in the arrival log, which is identical on all replicas. And the archive's indexes from before the split serve both halves, so a half that rebuilds one needs the hash and the posting count of the other's accounts. |
| An array of row numbers per key | 4 bytes more per key than the next | Not built. It adds a cache miss to every posting. |
| **A stub of 16 bytes with that chain and hash, and a bitmap with ranks per chunk** | **61%; 40%** | Chosen |

`go test ./internal/core/ledger/accounts -run - -bench SplitMemory -benchtime 1x` measured the last row, with 10 million accounts of five regions and IDs of 12 bytes. The others are computed.

The bitmap and ranks take 640 bytes per 4,096 keys. A shard that was never split does not read them. One step of background work compacts one chunk, and the key index follows. An image stores every foreign account as a stub,
so a restart never loads their rows.

## What failed

- The check of the index looked up sampled postings by their account's ID, which a stub lacks. It reported damage, and the replica rebuilt its index without end, in 26 or more of the first 29 seeds with `--split-shards`. It now skips foreign postings.
- With a test for stubs, `GetRow` was no longer inlined, and `BenchmarkApplyTransfers` took a median of 1,020 ns instead of 925 in eight alternating runs on a loaded machine. The prefetches and the comparison of IDs now test for stubs themselves: 855 ns, which is within the noise.
- Found by reading: a late posting could add a subtotal with the balance of a foreign account, which already differed between replicas. It now has no balance.
