# Archiving history

## Problem

Every replica kept all history. After 12 minutes at peak, a node of the 60-machine cluster held 2.4 GB of its 8 GiB.

## Segments

History is already a few append-only logs with the same bytes on a group's replicas. So a **segment** is the next range of each
history log, and every offset, link and feed cursor keeps its meaning. Three commands of cluster version 4 move it:

| Command | Proposed when | Effect |
| --- | --- | --- |
| Seal | The archive is new, or an eighth of the shard's local history is unsealed, or 64 MiB | Records the logs' applied ends and the shard's clock |
| Catalog | A follower has uploaded the segment, read it back and compared it | Appends it to the catalog, a history log of fixed-size records |
| Horizon | Enough newer history is local, and another region has this region's records | The state machine stops reading the segment |

A replica deletes a segment below the horizon once its account image and its filter cover it, and a checkpoint says so. It punches a
hole in each log, so no file changes its format and old disks need no migration: their history becomes one large first segment.

In the store, a segment has three **sections**, each in objects of 1 MiB with a checksum per page of 16 KiB: the streams; the region's own
logs and the sorted index; and the filter keys. Names contain a random upload ID, which the catalog commits. So a late or repeated upload cannot
overwrite a verified object, and neither can a restored region. A follower deletes its upload if the catalog gets another. Listing the
store for orphans was rejected: a restored region or a child shard would delete objects that a backup or its sibling still needs.

Memory has only the catalog records of local segments. Older ones are found by bisecting the file.

A net change is sealed once its range is backfilled, and deleted once an image includes it. A replica without an image reads it from the store.

## Finding an archived ID

A time-ordered key is in the index of its segment if its time lies in that segment's period or the one before. A lookup therefore
searches two segments. All other keys enter the **filter**, which maps 47 hash bits to a segment number. Every replica fills
it from the uploaded keys, so a running replica, a new one and one with a damaged index share one path. Other regions' plain payments
stay out of it, since a region asks the owner for an ID that it lacks.

UUIDv7 and ULID are time-ordered in the archive only. The index runs of the releases list them without a time, so a lookup by time would skip those
runs and pay twice. A time before the shard's first posting counts as none, since some random names parse as a ULID of the past.

| Filter | Bytes per key | Why not |
| --- | --- | --- |
| A second ordinary index, to the arrival (the first version) | 15 | Too large, and its runs grow with the logarithm of its size. |
| Fingerprints only | 4 | A hit would search every segment. |
| Rice-coded hashes with a segment number (chosen) | 4.29 at 131,072 keys per segment; 4.6 in a run with 8 MiB segments | |

A merge of n runs shortens the distances between hashes by as many bits as it adds to the segment numbers, so the size per key is constant. The
price is that false hits grow: 7 in 100,000 new random IDs at 10 billion keys on one shard. A false hit costs one read. The merge ratio grows with the cube root of
the size, which keeps at most 4 runs, and 12 while merges lag. A lookup in 13 million keys and 2 runs took 1.9 µs on a busy machine, and only the leader makes it.

### While the store is down

A segment holds exactly this region's keyed postings between the clocks of two seals. So the leader asks another region for the postings under the key in that
period. The peer answers only if its history covers the period, which makes "none" final. Every seal records, by origin, a floor below all later arrivals,
from which the peer knows which of its own segments to search. That is why a segment's index lists all origins' keys. The answers become evidence with
made-up links, since the state machine uses a link only as an identity. No peer is asked about a period that a restore has summarized.

### Open holds

The postings of an open hold stay in memory and in the image, from the first seal on. They are only a source of evidence, so replicas may differ in them.

| Rejected on reading the code | Reason |
| --- | --- |
| Append open holds again before the horizon passes them | A hold of 30 days would be rewritten hundreds of times, and the copies need arrivals that the feed must skip. |
| Load them from the store at start-up | A restart during an outage would lose them. |
| Retain a hold only when the horizon reaches it | Less memory, but deletion would wait for a second scan and a later image. |

## Deciding alike

The state machine ignores index entries at or below the committed horizon, whatever its replica still has. Before a proposal the
leader makes the command's lookups, and puts the records that it finds below the horizon into the entry as **evidence**. A leader's
commands apply in the order of their proposal, so it knows the horizon at which each will apply.

| Rejected on reading the code | Reason |
| --- | --- |
| Each replica probes its own filter while it applies | Runs merge at different times, so false hits differ between replicas. |
| Applying waits for the store | One old retry would stop the shard during an outage. |
| The horizon waits for open holds | A hold of 30 days would keep 30 days of history. |

The search for a payment's last follow-up doubles and bisects. Follow-ups in flight change its path, but not below the horizon: the
sequence numbers that it finds are powers of two or prefixes of the last one's bits, and a prefix of n that is at most m is a prefix
of every number from m to n.

## Reads

A read of deleted history goes through a bounded page cache. A miss starts the fetch and returns an error, and the reader repeats its
step when the page has arrived. A reader that does not handle that error suspends its replica, like one that finds damage, so a
miss can never pass for an absent record.

### Statements

An account's chain is a linked list, so reading it costs one dependent request per posting, and its balance at a date needs all of them. After every
16th posting of an account, the state machine now appends a **subtotal** of 38 bytes: the link, the balance, the shard's clock, and the lowest
component of its cut. The last two bound the timestamps before and after it. A statement bisects 16 ways at subtotals, and walks all needed pieces at once.

With one segment for each of 3,000 postings, a page of 100 entries takes 19 round trips of at most 32 requests, whatever its period. On a dev cluster with
a directory as the store, it took 35 to 39 ms for accounts with about 4,000 archived postings, and 264 ms for 1,000 entries.

- Computing subtotals in the uploader needs each account's count at the seal, so a table of all accounts or a scan of the whole backlog per segment.
- An interval of 32 would halve their share of the filter, but take 35 round trips.
- While history is incomplete, the balance includes net changes that the chain lacks, so such a subtotal has only its link. The first version
  read the balance anyway, which folded a net change before its openings had arrived, and failed 2 of 30 seeds.
- A partition pins the cut's lowest component, so ranges from such a time use the exact, cached block summaries instead.

## Repair

Another region has the same streams, but not the same order of arrival. Arrivals cannot be rebuilt from streams either: each links to the account's previous
one, which may be in any earlier segment, and no stream records when a backfill arrived. So every eight objects of a section have an XOR parity object, which
also protects a cluster of one region. Parity comes first, since it is local. If it fails for streams, the replica fetches the ranges by stream offset, and
checks them against a stored checksum. An index is restored from parity, not rebuilt.

The first version repaired one object at a time, fetched its ranges one after another, and scanned tiny segments at one round trip each. Three seeds then missed the
5 s limit on convergence after a heal (5.0, 7.7 and 11.8 s). Repairs now overlap up to 1 MiB, and a scan prefetches 32 times its read.

Five of 10,000 seeds still took 5.7 to 7.8 s after long partitions. In four, a backfill waited for a repair's back-off or for room in the queue; a reader's
report now ends the back-off, and they took 2.3 to 3.0 s. The fifth prefetched too little at segment boundaries, and then took 4.6 s.

At first only leaders repaired. Three of those 10,000 seeds then left a shard without one for good: the only replica that could be elected had a damaged image, and its replay waited
for a damaged object. Now every replica repairs what it finds, and asks any replica of the other regions for streams.

## New replicas

A snapshot names its sender's image and deleted segments. A receiver whose logs end before those fetches the image and the local
suffixes beside its own state, and adopts them with the snapshot. It loads the filter from the store.

## Splitting a shard

A catalog record names the shard that uploaded its segment. Two children can each copy the parent's catalog, filter and image, and
continue its logs from the same offsets. Account keys and links stay valid, since each child keeps the parent's counters and only
stops serving the other's rows. Index keys hash the account's ID or key, not the shard. No object is rewritten or deleted, so sharing
needs no reference counts.

| Subject | After a split |
| --- | --- |
| Accounts | A shard is a range of the ID's hash, so halving it moves no other shard's accounts. |
| New keys | Both children continue the parent's counters. A key is unique only within its shard, so that is no conflict, and no new key occurs in a shared segment. |
| Keys stored elsewhere | A hold has its payee's ID, which selects the child, and a key that is valid there. |
| Objects | Their names and encryption keys come from the catalog record. Upload IDs keep the children's new segments apart. |
| Local logs | A block's checksum includes its file's name, so a child copies them as a new replica does. |
| Streams | Each region must split an origin's stream at the same offset, so the origin marks it with a record. |

These need code, but no change of a stored format. A child's feed and audit must skip the other child's accounts before the split. Misses and damage are routed by the
object's shard, and must go to the reader's. Restore points are named by shard, so the children need unused numbers. The account table is dense, so it keeps the other
child's rows until it learns to omit them.

## Measurements

One region, one shard, three nodes with one Go processor each, 64 MiB of local history, a directory as the store, on a busy shared machine:

| Payments | Disk per node | Filter | Store | Restart | Replacement |
| --- | --- | --- | --- | --- | --- |
| 1.4 million | 153 MiB | 1.9 MB | 215 MiB | 0.60 to 0.67 s | 2.19 to 2.25 s |
| 13.9 million | 167 MiB | 9.0 MB | 2,087 MiB | 0.52 to 0.57 s | 2.40 to 2.41 s |

The times are three runs each, until `cluster wait` returns. At 30,000 payments/s, uploading took about 6% of the follower's core, and the leader's lookups 1% of its own.

The first sweep of the first version failed 52 of 160 seeds, all on misses that a reader did not handle: a read-ahead past the end of a backfilled range into older,
deleted records, and the replay at start-up. A planted subtotal of incomplete history survived 84 seeds, so a ledger test covers that rule.

## On one-core machines

The first run at full size (`b49466a`) had 15 machines, 10 million accounts, 15,000 payments/s for 720 s and 256 MiB of local history. One SeaweedFS served
all regions, and was paused from 141 to 441 s. The largest disk grew from 2,200 MiB at the end of that outage to 2,743 MiB, and fell only after the load.

| Observation | Cause | Change |
| --- | --- | --- |
| 5.3 GB of restore points were uploaded, and three were finished. | After the outage, each held the whole backlog besides its image of 344 MiB. Its pin suspended the image that deletion needed. | A restore point waits until at most half of the local history is not uploaded, and until no image is being written. |
| 19,730 of the store's requests failed. | The first guess was false hits of the filter, but the logs named its keys. After a failure, the reader requested the range again from each later page. | All pages of a failed request wait. A test's 33 requests became 6. |
| `on_time_share` fell to 0.89 to 0.96 in two periods. | Mostly slow leaders: those periods ended as two of them handed over to faster replicas. The run had 0.971, and one without an archive 0.944, with 0.848 in one region. | |

The other four regions had 0.979, 0.976, 0.968 and 0.981 with the archive, and 0.991, 0.978, 0.972 and 0.982 without. Two more changes came from reading the
code, and their effect on payments was not measured:

- All replicas punched holes of about 330 MB at once. That now takes steps of 2 MiB in the background budget, like the removal of a file.
- Uploading 1 MiB to S3 and reading it back takes 5.5 to 8 ms of CPU time and allocates 5.5 MB, outside the budget. A restore point is now charged for that, since
  it may run on one follower while the other uploads segments, and every commit needs one of them. Segments are not, since they must keep up.

The second run (`70cfd03`) had a store per region, 690 s, and an outage from 109 to 409 s. Restore points took 0.9 GB, and 3,419 requests failed. `on_time_share` was 0.970,
and 0.963 in 180 s without an archive, with one slow leader in both. It was 0.92 to 0.97 after the outage, which was not traced. Resident memory went from 1.37 to 1.50 GB.

**The largest disk again did not return**: it had 2,114 MiB at the end of the outage, 2,503 MiB 160 s later, and 2,252 MiB at the end. Both runs uploaded 0.060 segments per second and
region, so the uploads had probably caught up. But history is deleted only once a later image is complete. Judging by that disk's growth, its image took 140 to 250 s within the budget of 5%.
If images follow each other and take T each, a replica keeps between T and 2T of history, and needs up to 2T after an outage. Letting the image exceed the budget was not
tried: all three replicas would do so at once, on the machines whose payments are already late.

A dev cluster of one region on a faster machine had the same accounts, rate and local history, one Go processor per node, and an outage from 30 to 330 s. Its largest disk fell from
1,447 MiB to 736 MiB within 70 s. Until 1,000 s, all disks then stayed between 652 and 1,298 MiB.

## Many retries at once

After an overload on a dev cluster, the generator retried its unanswered payments, whose time-ordered IDs had been archived meanwhile. One leader then stayed at a full core for about 28 minutes,
with 3,000 reads of the store per second and repeated elections. The simulator's segments are too small to fill the cache.

- A read that found all 128 requests in flight was repeated at every tick. Such reads now queue, and resume as requests end.
- An index search reads 22 KB, which is too long for an excerpt. So other lookups evicted its pages while a debit waited for rights, and the debit started over. The search's result is now cached.

With both changes installed in that cluster, the reads fell to about 100 per second, and the retries ended within a minute. The two were not measured separately.

## Disks on busy machines

`38eac3f` ran on 15 one-core machines for 1,260 s at 15,000/s, with 10,000,000 accounts and 256 MiB of local history. The stores were paused for the first 295 s. Two of the
regions had no delay between them. 0.970 were on time, with no violation.

| Nodes | Disk, MiB, every 240 s |
| --- | --- |
| A typical one of ten | 704, 1,569, 1,387, 1,276, 1,185, 1,042 |
| The worst of the other five | 750, 1,545, 2,319, 2,169, 2,533, 3,235 |

**Wrong guess: that the earlier runs were only too short.** Five nodes reached 2,700 to 3,600 MiB, and fell to 710 to 850 MiB about a minute after the load. Other
replicas of their regions deleted in time, so the uploads had been committed. A replica deletes only what its own image covers. So the likely cause is that a busy node's background
budget lets an image take longer than the run. Unlike the index, an image does not leave the budget when it is behind. The images' progress was not recorded, and this is not fixed.

## Limits

- Two damaged objects in one parity group of arrivals, index or filter keys cannot be repaired. Neither can the loss of a whole segment or bucket.
- History from before the first seal has no subtotals. A few [open holds](bugs/store-outage-stops-expiry.md) need the store.
- A new replica loads the whole filter from the store, which grows with history, and cannot lead while the store is down.
- A store that hangs counts as down only after a request's timeout of 10 s. Until then, a retry of an archived ID waits instead of asking another region.
- A replica that starts with a damaged image replays the whole archive.
- The catalog grows by about 300 bytes per segment. An uploader that crashes leaves one segment's objects in the store.
- Space is freed only on Linux file systems that can punch holes.
- Arrivals hold stream offsets in 43 bits, which limits a stream to 8 TiB.

## Summary at b49466a

With an archive, the leader **seals** the next range of every log as a **segment**. A follower uploads it with an index and
parity, and reads it back. Once that is committed and another region has this region's records, the leader raises the **horizon** past it. A
replica deletes a segment below the horizon when its image and its filter cover it.

| Need | Source below the horizon |
| --- | --- |
| A time-ordered ID: the SDK's, UUIDv7 or ULID | The indexes of the two segments at its time. A current one needs no read. |
| Any other ID, or a late or future-dated one | The local **filter** names its segment. A new ID reads the store with a probability of the filter's keys over 2^47. |
| Either, while the store fails | Another region's copy of the stream |
| An open hold | Memory and the image |
| A statement, or a page of entries | A **subtotal** after every 16 postings of the account, with its balance and link |

The leader makes a command's lookups before the proposal and adds what it finds to the entry, so applying never waits for the store. A new
replica loads its filter from the store, and cannot lead until then.

The leader scrubs the objects, at 128 KiB per 500 ms. A replica that finds one damaged or missing rewrites it from the parity of its group of eight. With more damage in
a group, it fetches streams from another region by offset. The order of arrival, the index and the filter keys have only their parity.

## Sizes at 6abd3e3

Sizes in the recovery runs, in which half of the IDs are UUIDs:

| Accounts, payments, `--local-history` | A replica without its write-ahead log | Of that, the filter | A region's segments | Its restore points |
| --- | --- | --- | --- | --- |
| 100,000, 300,000, 16 MiB | 20 MiB | under 1 MiB | 82 MiB | 9 MiB |
| 100,000, 3 million, 16 MiB | 24 MiB | 5 MiB | 745 MiB | 9 MiB |
| 10 million, 12 million, 512 MiB | 1,043 MiB | 29 MiB | 2,811 MiB | 634 MiB |

A payment added about 2 bytes to each disk and 260 to each store in the small runs, whose short segments need more parity. In the large
one, a payment or an opening took 134 bytes of the store on average.

| Resource | Size |
| --- | --- |
| A node's disk | `--local-history`, 100 MB of write-ahead log, and three times the image, which has about 30 bytes per account. With 200,000 accounts and 64 MiB, that was 153 MiB after 1.4 million payments and 167 MiB after 14 million. |
| The filter, on each replica | About 4.5 bytes per archived ID that is not time-ordered, and 0.6 per transfer. A merge needs as much again. |
| Memory | 24 MiB of cache per node, and about 160 bytes per open hold of the region |
| The store, per region | 157 bytes per transfer with the SDK's IDs and account IDs of 12 bytes |

## Uploads, deletion and mirrors

With an [archive](../docs/deployment.md#archive), the leader seals ranges of the logs as **segments**, which a follower uploads with an index and
parity. The upload counts once another node has found it in the store. A replica deletes a segment only after another region has this region's records in it,
after it has found the segment's mirror in another region's store, and right after it has found every object in its own. Until then it can rebuild a missing object from its logs.

Every region has the streams, and the store of the next region keeps a **mirror** of a region's order of arrival and indexes. The leader sends it, or else a follower. While the next region or its store is down, the one after it takes the mirror.

## Sizes on disk and in the store

Without a mirror, these are the sizes after the [recovery runs](../docs/performance.md#recovery), in which half of the IDs are UUIDs.

| Accounts, payments, `--local-history` | A replica without its write-ahead log | Of that, the filter | A region's segments | Its restore points |
| --- | --- | --- | --- | --- |
| 1 million, 1 million, 64 MiB | 103 MiB | 3 MiB | 270 MiB | 70 MiB |
| 1 million, 13.8 million, 64 MiB | 116 MiB | 23 MiB | 2,570 MiB | 111 MiB |
| 10 million, 6 million, 256 MiB | 563 MiB | 25 MiB | 1,920 MiB | 542 MiB |
