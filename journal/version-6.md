# Cluster version 6: formats that can grow

Version 6 prepares the stored formats for a shard split, for adding and retiring regions, and for new kinds of postings. It builds none of those. It also
raises the capacity of a history, and ends the support for running beside releases below version 5. No stored byte is rewritten.

The times below come from a machine with a load of over 100 on 32 cores, so only the counts are exact.

## The coordinator's group

**Problem.** The coordinator was Raft group `shard_count`, in the write-ahead log and in messages. A further shard would take its number.

| Option | Verdict |
| --- | --- |
| A constant, such as 4,096 | Every disk must move the coordinator's records to another key, and every message needs two forms during the upgrade. |
| Later shards skip the number, as their shard number too | About 100 loops and slices assume dense shard numbers, as do feed cursors and manifests. |
| **An index in memory, and a number on disks and in messages** | Chosen. The coordinator keeps the number after the initial shards, which is what disks have. About 25 places convert. |

The two agree in every real cluster, so a confusion would stay hidden until the first split. Hence the simulator gives one seed in seven, less the upgrade seeds, a cluster with
`initial_shard_count` and `initial_region_count` below its counts. It stores everything as if it had grown right after its creation.

## The layout

**Problem.** Most stored vectors had the length of the configuration's list of regions. During a rolling restart with a longer list, replicas would write different bytes.

A command now commits the counts (`wire.Layout`), and the counts of the configuration only size a replica's memory. Before the first such command the layout has the initial counts.

| Format | Its length | Added bytes |
| --- | --- | --- |
| Marker | That of its record. Trailing zeros after the initial regions are omitted. More components than regions were dropped silently, and are now an error. | 0 |
| Cut command | A byte | 1 per cut |
| Account image | A field of its description | 3 per checkpoint |
| Net change | Each block already had its column count. Readers now use it, and convert. | 0 |
| Logs of a later region | Indexes after all existing ones, so a vector from before only lacks its last elements | 0 |
| Catalog | The state lists the segment from which each later region widens the records. | 0 |
| Restore point, manifest | Those of their state and of their lists | 0 |

A marker could have had the length of the layout. But a rebuild encodes a region's markers again, and must get the same bytes without knowing when the layout changed.

**Left to the work on growth.** A leader commits the counts of its configuration at once; growth must first restart all replicas. `CheckSameCluster` and the disk's identity still
forbid any change of the counts. `ids.GetShard` needs a table from ranges to shards. Regions have no state, such as joining, and the minimum of a cut includes a new region's 0.

## Postings

All eight flags were taken, and one bit meant `OpensFrozen` without a name and `CrossRegion` with one. Giving either a new bit in an extension would cost it 2 bytes, and a rebuild needs
one encoding per posting at all versions. So they are now two of 64 flags, with a long form that starts with the unused byte 0. A posting keeps the short form whenever that expresses its flags, which
it does for all that exist today. A table lists the traits of each kind, in place of three comparisons and three lists of exclusions that matched every new kind.

## The capacity of a history

**Problem.** 2^40 postings and 2^43 bytes per origin last 400 days at 60,000 payments/s on four shards. Fifty years at 600,000 payments/s on one shard are 2^51.3 postings, at three per payment.

The limit was expected in the arrival alone. It was in seven places:

| Place | Old limit | Now |
| --- | --- | --- |
| Arrival | 2^40 postings, 2^43 bytes | 11 bytes until a value does not fit, and 15 from then on |
| Subtotal | 2^40 | 38 and then 42 bytes |
| Run of the index | 2^40 | The same 40 bits, relative to the run's limit |
| Index of a segment | 2^40 | The same 40 bits, relative to the segment's end |
| Row in memory | 2^48 postings, 2^40 per account | 52 bits each. The position of the ID is relative to the row's chunk, which freed the bits, so a row is still one cache line. |
| Feed position | 2^44 | From 2^43 on, 52 bits and a checksum of 11 instead of 20 |
| The log's file | 16 TiB on ext4 | Further files of 12 TiB |

| Option for the arrival | Verdict |
| --- | --- |
| Wide from version 6 on | 8 more bytes per transfer in every region, at once |
| Low bits, relative to the arrival's own index | The link of an account that was dormant for 2^40 postings is ambiguous. |
| **Wide from the first value that needs it** | Chosen. It costs nothing until the old limit, and needs no version gate, since a replica of the previous release stops before that point. |

A log keeps its offsets when it deletes its start, so its sparse file grows for ever. With the parts disabled, the test fails on ext4 with `file too large`. A ring in one file would
have broken the detection of truncated files, which compares sizes.

**What remains.** The history that is not archived must stay below 2^40 postings, tens of terabytes on one disk. A backup stores each stream in one file unless it is encrypted, so
its file system's limit applies to that.

`TestHistoryContinuesPastNarrowLimits` reopens a shard just below each limit, on real files, and crosses it. It then checks retries, chains and subtotals, also after a restart and from the archive.

**Cost** of all changes above, in `BenchmarkShard` on one core, three alternating runs:

| | `74d0812` | Version 6 |
| --- | --- | --- |
| ns per posting | 283, 278, 285 | 291, 275, 279 |
| Allocations | 17,156,859 | 17,157,157 |
| Restart, s | 0.53, 0.59, 0.57 | 0.56, 0.54, 0.52 |
| First audit, s | 0.134, 0.121, 0.131 | 0.146, 0.139, 0.148 |

The first audit after a start hashes every ID, and finds it through one more table.

## Releases below version 5

**Problem.** Each change had to keep working at versions 3 and 4, which only a mixed cluster needs.

`version.Oldest` is now 5. A node raises a lower configuration and disk when it starts, and the handshake refuses nodes without version 5. That removed 635 lines net, 393 of tests,
and two known issues. The ledger's own branches stay, since a node replays old entries, and a rebuild runs at ledger version 0.

The parser raises the version, so an operator command would have raised a running cluster of an old release by any change. Those commands therefore refuse such a cluster.

Tests of old data needed another source than a cluster at version 4. One sets `netchange.Source.OmitsNames`, and one deletes the mirror.

## Checks

- 93 seeds with a grown layout, and 150 that raise the version from 5 to 6 under all faults, pass. Seeds 7 and 14 catch the two planted bugs.
- A dev cluster of `74d0812` with two regions and an archive was restarted node by node, upgraded and restarted again under 200 s of `card`, at about 500 confirmed writes/s. The checker found no violation, and the digests agreed.
- `TestUpgradeFromPreviousRelease` failed at first. A client that had seen tokens from both sides of a restore sent both, and a node of `74d0812` rejected all its batches. Writes now omit such a token. That client's
  reads still fail until the node is upgraded, which is why the SDK is upgraded after the nodes.
- A model that did not write the code took a dev cluster of `74d0812` with three regions and an archive through a mixed state, with kills, emptied disks and net changes, then back, forward again and to version 6, under
  holds, refunds, freezes and hints. Its own checker found no violation, and the digests agreed. Each release restored the other's backup of version 5. It found [one ungated format](bugs/previous-release-rejects-joined-token.md).
- If only the last part of a split log was deleted, the move of that file punched holes into the first part, which its copy shared. A file now counts as deleted only with all its parts (`TestLogSurvivesTheDeletionOfAnyPart`).
