# A message that a scheme repeats to another region

## Problem

A client that derived its IDs from a card scheme's reference, with the local prefix, credited one payment twice: the scheme had repeated it to another region.
Its reversal in a third region named a hold that did not exist there, and left the real one open. A fixed prefix avoids both, but costs a round trip, and fails while that region is cut off.
Two regions that cannot reach each other cannot both answer and agree, so some copies must take effect twice. Writes without the option must not get slower.

## Finding a repeat

| Option | Result |
| --- | --- |
| A second index key without the origin | Not built. One lookup instead of four, but an insert on all 15 replicas, a key in every archived index, and no match with a write that lacks the option. |
| Look up the other prefixes on the leader only | Not built. An attempt that waits for rights could commit after a retry had been answered with another region's copy. |
| Look them up in the state machine | Chosen. Every region already indexes every region's postings. It stores a flag, and only the deciding region's three replicas pay. |

At first a match stored nothing, which [let a retry pay twice](bugs/matched-capture-retry-pays-twice.md). The owner now commits a match record. The leader replaces the request's prefix and serves it again, which is then the retry of another region's ID. So tokens, `two_regions`, transactions, partial writes after a restore and
retired regions needed no code. The answer has that ID instead of a further field, so that a client which stores `id` can look it up and follow it. The replay takes the prefix from there too.

Another body under another prefix is a conflict only if that write has the option. Executing it would pay twice for a repeat whose metadata differs, and a conflict with every write would break
clients that number their payments per region.

A region that lacks history, after a partition or its addition, could ask the owners before it decides. That was not built: every write with the option would wait for a round trip after each heal,
and the answer could still be contradicted by an attempt in flight. Those copies cross, and the feed reports them after the backfill.

## Follow-ups

A follow-up gets the prefix of its hold, so its copies meet in one region, and never cross. If the hold has not arrived, the leader asks each owner, and fails while one is unreachable.
Refusing then would be final, and would lose the reversal as before.

A void with `allow_missing` that finds no hold anywhere can still cross its hold. Sending it to every region would close that gap, but makes five writes of which a client's record has one, and a restore
then finds four unreplayed. The feed reports that hold instead, since the remedy is that of a duplicate.

## The duplicate change

| Option | Result |
| --- | --- |
| A posting, made when a cut applies the second copy | Not built. Applying would need the archive, for which only a leader can wait. |
| A posting by the later copy's region | Not built. It needs a durable list of unchecked copies, and a successor for a lost or retired region. |
| Derived by the feed's reader | Chosen. At each copy it looks up those with a lower arrival number, which never changes. Restores, splits and backfills need nothing. |

Each arrival adds one duplicate: the later of itself and the earliest so far. So every order of arrival names the same writes, and only `related_id` can differ, with three copies.
Both copies need the option, or else the reader would have to look up every write. One arrival now has several changes, and a page may end between them. The position XORs their count into its checksum, so cursors keep their format.

## Measurements

`BenchmarkApplyTransfers`, five regions, time-ordered names. Instructions are Cachegrind's difference between 110 and 10 entries, and include the benchmark's own encoding. The times are three alternating runs on a shared machine, and mostly noise.

| | Instructions per transfer | ns in `Apply` | Allocations per 1,000 | Stored bytes |
| --- | --- | --- | --- | --- |
| Before | 12,897 | 906, 700, 900 | 9,037 | |
| Without the option | 12,909 | 806, 991, 941 | 9,037 | The same |
| With it | 16,980 | 1,748, 2,004, 1,766 | 9,037 | Up to 3 more |

Half of the option's cost is four cache misses in the memtable. Prefetching them was not tried. The feed's five lookups per copy were not timed. [The latencies](../docs/performance.md#repeated-messages) are in the manual.

## What failed

A tombstone under a hold's own prefix refused it before the other prefixes were searched. So a region that had answered a repeat with the confirmed copy refused the next one. One of about 100 seeds with messages found that.
The simulator's retirement waited forever for the new holds: its operator voids those of the retiring region, and a message's prefix is not known until the end. They expire in those runs.
A change that kept copies in the archive's filter was reverted when no test caught its planted bug: only releases up to version 4 omitted other regions' payments there.
The checker cannot tell whether a region had seen a refusal, since the feed has none. A scripted run covers that.
