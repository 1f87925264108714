# Several readers of the whole feed

## Problem

At 60,000 payments/s on three one-core nodes, each of four readers fell behind, and with 32 shards the payments had 0.82 on time. A payment was read from the history and
described once per reader, and then encoded, decoded and encoded again on its way through the reader's node. Every page also started a round of the credit barrier on every shard.

## Changes

1. **A payment is encoded once.** The leader keeps the last arrivals that the foremost reader has read, within 32 MiB over all shards. A page carries them as bytes, which is the same on the wire as before.
   The reader's node finds only the time in each, for the merge, and copies the bytes into a gRPC response. JSON still decodes them.
2. **No credit barrier.** The feed lists a payment at its payer's shard and skips credits, so a round could delay a page but not change it. With 32 shards the rounds were 6,000 per second.

## Result

One region of three one-core nodes, 60,000 transfers/s, four readers. One run per row, unless it has two values. The other cores of the machine were saturated.

| Shards | Code | On time without readers | With them | Changes/s per reader | Lag after 7 s, s | Cores for the readers |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | Before | 1.000 | 0.966 | 56,000 | 0.4 | 0.83 |
| 3 | Change 1 | 1.000 | 0.999 | 59,000 | 0.1 | 0.44 |
| 32 | Before | 0.998 | 0.604 | 38,000 | 2.3 | 0.59 |
| 32 | Change 1 | 0.999 | 0.693 | 48,000 | 1.1 | 0.72 |
| 32 | Both | 0.997, 0.995 | 0.939, 0.914 | 59,000 | 0.1 | 0.27, 0.48 |

## What stands in the way

With 32 shards, the payments alone take two of the three cores. The readers still cost a few copies of 30 MB/s and their garbage, and the reader's node merges a page of 10,000 in one turn, outside any budget.
A reader that is further behind than the cache costs a description per payment again, within the budget of history reads.

## An audit of a large shard

One shard of 10 million accounts on three one-core nodes needed no change. Beside 15,000 transfers/s, audits in a loop left 1.000 on time and the p99 at 11 ms, in three runs of three.
An audit took 0.2 s on the idle cluster and 1.0 to 1.6 s under that load, since it keeps to its budget until its timeout requires more.
