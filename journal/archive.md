# Archiving history

## Problem

Every replica kept all history. After 12 minutes at peak, a node of the 60-machine cluster held 2.4 GB of its 8 GiB.

## Segments

History is already a few append-only logs with the same bytes on a group's replicas. So a **segment** is the next range of each
stream, backfill and arrival log, and every offset, link and feed cursor keeps its meaning. Three commands of cluster version 4 move it:

| Command | Proposed when | Effect |
| --- | --- | --- |
| Seal | An eighth of the shard's local history is unsealed, or 64 MiB | Records the logs' applied ends and the shard's clock |
| Catalog | A follower has uploaded the segment, read it back and compared it | Appends it to the catalog, a history log of fixed-size records |
| Horizon | Enough newer history is local, and another region has this region's records | The state machine stops reading the segment |

A replica deletes a segment below the horizon once its account image and its filter cover it, and a checkpoint says so. It punches a
hole in each log, so no file changes its format and old disks need no migration: their history becomes one large first segment.

In the store, a segment is one byte sequence (the log ranges, the filter keys, the sorted index) in objects of 1 MiB, with a checksum
per page of 16 KiB. Names contain a random upload ID, which the catalog commits. So a late or repeated upload cannot overwrite a
verified object, and neither can a restored region.

## Finding an archived ID

A time-ordered key is in the index of its segment if its time lies in that segment's period or the one before. A lookup therefore
searches two segments. All other keys enter the **filter**, a second local index from 48 hash bits to the arrival. Every replica fills
it from the uploaded keys, so a running replica, a new one and one with a damaged index share one path. Other regions' plain payments
are in neither, since a region asks the owner for an ID that it lacks.

A filter of 4 bytes per key could only say that some segment may have the key. A hit would then search every segment, and a false
hit would make a new payment wait. Reusing the index costs 15 bytes, names the arrival, and needed no new file format.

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

## New replicas

A snapshot names its sender's image and deleted segments. A receiver whose logs end before those fetches the image and the local
suffixes beside its own state, and adopts them with the snapshot. It loads the filter from the store.

## Splitting a shard

A catalog record names the shard that uploaded its segment. Two children can each copy the parent's catalog, filter and image, and
continue its logs from the same offsets. Account keys and links stay valid, since each child keeps the parent's counters and only
stops serving the other's rows. Index keys hash the account's ID or key, not the shard. No object is rewritten or deleted, so sharing
needs no reference counts. A child's feed must skip the other child's accounts before the split.

## State

No setting enables the archive, so no node deletes history. Main has the formats, the commands, the cache, the readers' retries and the
simulator's store. A replica does not run `archiving.Worker` yet, so the simulator's `archive` fault only seals segments. The branch
`archive-core` adds that and two planted bugs, which have not been run. The branch `store-wiring` adds the settings.

An earlier revision with the worker passed 200 seeds with all faults, half of which archive. Its first sweep failed 52 of 160 seeds, all on
misses that a reader did not handle: a read-ahead past the end of a backfilled range into older, deleted records, and the replay at start-up.
Disk use, memory, latency and recovery times were not measured.

What remains:

- Open holds do not stay local. Below the horizon, their captures, voids and expiries need the store.
- UUIDv7 and ULID enter the filter like random IDs. Its lookups grow with the logarithm of its size.
- While the store is down, a retry of an archived ID gets a retryable error. It does not ask another region.
- A damaged object is detected only when it is read, and is not repaired.
- An account's first statement reads its whole chain, at up to one dependent request per posting.
- Net change logs and the catalog stay local, and the objects of abandoned uploads stay in the store.
- Space is freed only on Linux file systems that can punch holes.
- `backup` and `restore` read archived streams, but are otherwise unchanged: no encryption, and a restore replays all history.
- `salvage` of a disk with deleted history has no test.
- Arrivals hold stream offsets in 43 bits, which limits a stream to 8 TiB.
