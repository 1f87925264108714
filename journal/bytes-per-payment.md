# Bytes written per payment

## Problem

`bulk` on one machine confirmed about 360,000 payments/s against a target of 600,000. The 15 replicas wrote 4,900 bytes per
payment to one disk, which delivers 1.8 GB/s. They now write 2,850, which that disk could sustain at 630,000/s, but **the
target is still missed**: 433,000 to 469,000/s, at 2.1 to 2.3 µs per payment per replica.

Wrong guess: that the disk was the only limit. With its files in tmpfs, the old code confirmed only 469,000, 496,000 and 480,000/s.

| Bytes per transfer on one replica, from the formats | Before | After |
| --- | --- | --- |
| Two postings in the stream logs | 108 | 84 |
| The same in the write-ahead log | 110 | 55 |
| Two arrivals | 36 | 22 |
| An index entry, each time that it is written | 21 | 15 |
| Account images | 22 | 5 |
| Measured total | 330 | 190 |

## Changes

`scripts/bench-dev.sh --workload bulk --duration 6s` on an otherwise idle 32-core virtual machine. Rows with the same letter
ran alternately on one machine. Machines differ by about 10%, so only bytes compare across letters.

| | After | Thousand payments/s | Disk bytes | Bytes between regions | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| A | `d9ad8d6` | 323, 378, 342 | 4,820 to 5,010 | 431 | 54.3, 41.1, 40.7 |
| A | Changes 1 to 4, and the [new audit](state-from-history.md#restart-and-audit) | 398, 469, 435 | 3,630 to 3,660 | 335 | 35.3, 30.9, 32.5 |
| B | Change 5 | 462, 508, 486 | 3,240 to 3,330 | 335 | 33.7, 30.8, 30.5 |
| B | Change 6 | 470, 447, 468 | 2,850 to 2,880 | 335 | 32.9, 34.3, 32.3 |
| C | `d9ad8d6` | 340, 392, 333 | 4,840 to 5,020 | 431 | 42.6, 36.3, 41.0 |
| C | Change 7, with unrelated commits (`f38002c`) | 467, 469, 433 | 2,840 to 2,880 | 335 | 33.0, 32.2, 34.4 |

1. **Packed names.** A time-ordered name takes 12 bytes instead of 23: its 78 random bits, and the low 18 bits of its time, which
   the posting's timestamp completes. It stays packed in memory too. Other names gain nothing.
2. **Index runs merge in sixteens**, or in fours if lookups probe them. A fixed fan-in of 16 would slow down random IDs.
3. **An image every 4 million postings** instead of 1 million, in shards with fewer accounts than that.
4. **Payees are prefetched.** Finding them fell from 7% of a profile to 4%. Changes 1 to 4 were not timed separately.
5. **Arrivals and index entries of 11 bytes.** An arrival no longer stores its ordinal. Replay needs it only for postings that the
   image has and the index lacks, and counts those first. Without the ordinal an anchor cannot be verified, so its key is
   built never to collide within an account. The bit that marks such keys at first also selected the memtable's slot,
   which halved the table and put 23% of a profile into probing.
6. **Packed records in Raft entries:** no running hashes, timestamp differences, and no repeated start of an account ID.
7. **Finished operations and calls are prefetched.** With 80,000 outstanding: 452, 519, 480 before and 513, 527, 499 after, which
   is within the noise.

A general compressor was not tried. Hashes and random digits do not compress, and a match costs half of the 6 bytes that it would save.

## Packing is a trade-off

Change 6 saves 13% of the bytes for about 5% more CPU. With all changes, applying a remote posting takes 381 to 387 ns instead
of 270 to 322 (`BenchmarkShard`, 10 million accounts). It stays because it wins once the disk is the limit.

These runs stopped after the load, so **their answers were not verified**. Each half of the table is from one machine.

| Thousand payments/s | Plain | Packed |
| --- | --- | --- |
| Defaults | 515, 491, 483 | 508, 481, 499 |
| Profile-guided build (not kept) | 521, 494, 487 | 503, 481, 492 |
| The same with `--shards 3` | 526, 467, 455 | 521, 521, 509 |
| The same with 4 shards and nodes not pinned | | 455, 459, 478 |
| | | |
| `--concurrency 80000` | 504, 500, 460 | 513, 527, 499 |
| The same with `--shards 3` | | 523, 520, 521 |
| `--concurrency 120000`, `--shards 3` | | 581, 506, 537 |

## What limits it now

No single resource is saturated: the disk writes 1.3 GB/s, 40% of the CPU time is idle, and the busiest node uses 1.2 of its two
CPUs. Four shards on three nodes give one node two leaders. From a profile, its event loop needs about 2.2 µs per payment of the
cluster: 0.8 to serve requests, 0.55 to apply its region's payments, 0.4 for remote postings, and the rest for the rights policy and
replication. That would explain 460,000/s, but three shards should then gain 20%, and gained 6%. I did not find the other limit.
The generator's two serial goroutines take 1 µs per payment each.
