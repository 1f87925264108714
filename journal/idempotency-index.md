# Idempotency index

## Problem

Every payment looks up its ID, which is nearly always absent, and then inserts it. History is unbounded, so the index
must be on disk. The design started with Pebble, whose cost per payment is above the 3 µs that TigerBeetle spends on a
whole payment. The index needs much less than Pebble offers: keys are uniform hashes, nothing is deleted or scanned, and
the history log can rebuild the newest part. So it needs no log, no block index and no key comparison beyond one integer.

## Design

A hash-table memtable of 131,072 entries is flushed to a sorted run. A run's 512-byte blocks are addressed by hash and
80% full, with overflow into the next block. Four runs of a level merge into one, in steps of two memtables' entries.
Each run records the range of the times in its time-ordered IDs. A key takes 18.3 bytes, and 2.3 more in the filter.
Block size, load and fan-in were chosen by calculation and not tuned. The measurements below are of this format;
[later](bytes-per-payment.md) a key shrank to 15.2 bytes with its filter, and the fan-in of runs that no lookup probes rose to 16.

## Measurements

`go test ./internal/storage -run - -bench Index -benchtime 1x`: 20 million keys in 5 runs, in the page cache, on a
32-core AMD EPYC under other load (load average 10 to 20). CPU is that of the process: flushes, merges, system calls and
garbage collection. Lookups are the first 300,000 after the inserts, page faults included. The random-ID variants ran
alternately.

| Variant | Insert, CPU | Insert, on the event loop | Absent lookup |
| --- | --- | --- | --- |
| Pebble 2.1.7, random keys (an earlier, separate measurement) | 5,400 to 12,000 ns | | 11 to 14 µs; 2.3 to 4 µs with a reused iterator and filters |
| Pebble 2.1.7, time-ordered keys (the same) | 800 ns | | |
| Random IDs, one `pread` per run | 259, 245, 266 ns | 64, 60, 64 ns | 9.6, 8.8, 9.1 µs |
| Random IDs, whole runs memory-mapped | 251, 299, 277 ns | 61, 81, 76 ns | 3.7, 3.2, 3.2 µs |
| **Random IDs, memory-mapped Bloom filter** | 358, 348, 297 ns | 76, 69, 57 ns | 1.3, 1.7, 1.7 µs |
| **Time-ordered IDs**, same format | 368, 355, 312 ns | 93, 79, 67 ns | 16, 15, 15 ns |

The first version guessed that one small read per run would be enough. At 1.8 µs per read it was slower than Pebble's
best lookup. It is in the commit "Add the write-ahead log, history log and idempotency index". Mapping whole runs was a
one-line experiment on the same code. It removes the system call, but touches eight times as many pages as the filter.

The filter costs about 80 ns per insert and saves 7.5 µs per lookup of a random ID, so it is always on. It has one
checksummed 64-byte line per block, addressed by the same hash bits, so a merge writes it as a stream. The index meets
its target of 100 ns per insert on the event loop, but not with background work included.

## Limits

- The heap does not grow with the index. With random IDs, the filter's mapped pages count toward the resident set, at
  2.3 bytes per key; the kernel can reclaim them. New time-ordered IDs do not touch them.
- An I/O error on a mapped page ends the process with `SIGBUS` instead of an error.
- One ID with a time far in the future widens its run's range. Lookups then probe that run's filter, as for random IDs.
- An index larger than the page cache was not measured.
