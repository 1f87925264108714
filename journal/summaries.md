# Summaries: gaps of any size, holds and the feed

## Problem

A [filler](restore-repeats.md#history-that-survives-only-as-a-net-change) replaces lost records with summaries of the same
total size and final hash. It had three faults:

- It did not always fit, and `restore` then failed: for one lost deposit, and for 126 of 1,200 random gaps of 1 to 24 writes
  with one-letter names. The audit's totals and the four bytes that reach the hash need room that a deposit does not have.
- The feed did not rebuild the accounts. A summary showed no held amount. And it covers one shard, whereas the feed lists a credit
  with its debit, so a transfer between a summarized shard and another counted twice or never.
- A hold whose follow-ups were summarized read as captured, by the amount that the restore did not release.

## Fitting

Only the last two rows were built. The others were rejected on reading the code.

| Option | Outcome |
| --- | --- |
| A new stream epoch | The surviving regions hold the records after the gap, in append-only logs that arrivals and holds refer to by offset. Each would have to rebuild the shard, and fillers of the second release must still be read. |
| A record that stands for a range of another size | Offsets are byte counts in every batch, log and archive. |
| The overflow at the end of the stream | The records after the gap depend on it. Each region must apply it only if it lacks the net change, also through relayed net changes, and a second loss can keep the gap without the overflow. |
| The overflow in the configuration | The state machine would depend on data outside its log. |
| Summaries that are no larger than the records they replace, placed in order | 3 of 30,000 random gaps failed, and after a change to the padding 26 of 100,000. All had a large posting behind a small one. |
| The same, with the largest of the next 16 first | Chosen. None of 200,000 failed, also when a part of the filler was lost again. |

This **dense** filler is built only if the ordinary one does not fit. It needs cluster version 4, to which a restore raises the cluster:

- A bit in a record's first byte says that its hash is declared, not computed, so it needs no spare bytes. Such a record has no
  checksum in an archive, which is why the ordinary filler stays the first choice.
- Two more kinds of summary imply one payment and an inflow. A search over subsets chooses the accounts that get them.
- An opening or freeze may start early, as long as it still contains its old offset. Net changes compare that offset only with record
  boundaries, so they stay right, and the bytes left in one space move to the next.

This adds code instead of deleting it, and it is no proof: packing the spaces is bin packing. The constructible exceptions need
names of one or two letters, as in a gap of over 14 accounts with one record each, deposits among transfers, and no marker.

## The feed

| Option | Outcome |
| --- | --- |
| List every credit as a change | Exact, but doubles the feed and changes every consumer's rules. |
| Omit the payees whose credits are summarized | A shard does not know the other shards' gaps, and credits are not in timestamp order. |
| The restore posts the difference per account | Chosen. It sees all shards. Without it, 2 of 30 simulated restores rebuilt a wrong balance. |

The correction is a grant of nothing, so it is harmless at every cluster version. It is computed from the whole stream, earlier
corrections included, so a later restore posts only what is new, and also corrects the fillers of the second release.

A cursor carries the number of restores of all regions. The other regions' feeds lose nothing, so their cursors could stay valid.
But a consumer that moved there when its region failed holds changes that the restore loses, and the server cannot tell it from
the others. So every cursor ends.

## Holds

The restore used to spread an account's held amount over its holds in the order of their deadlines, which was a guess. Each void now
releases nothing, and one release returns the account's sum. Such a hold has the state `unknown`.

## A gap of only markers

In 2 of 10,000 seeds, backfill had delivered every posting of a net change, and only markers were lost. The filler still got the empty summary that marks a gap,
dated before the last surviving marker. So the restore saw no period and voided no hold, but every open hold read as `unknown` for good. Voiding those holds
would have been consistent too, but nothing is hidden. Such a filler is now only padding. Both seeds pass with that change alone.

## The rules at b49466a

A region that is lost during backfill survives in part only as net changes. `summarized_periods` lists those
periods by shard. Their writes are in effect, but their IDs are gone until they are replayed. A backup or salvaged
disk that has the records avoids this.

- Balances, rights, rights regions, openings, freezes and the audit are exact.
- Entries, statements and the feed show each account's change as a `summary`, dated at the end of the period. The feed has a further
  `summary` for an account whose payers are summarized on other shards than its credits, so that it rebuilds every account.
- A hold that was open when the period began is closed. It has the state `unknown`, without a captured or released amount, unless
  the capture or void that closed it survives. A `release` returns what the account still held.
- The replay opens those holds again, and the period's own, if they would still be open. The others keep the state `unknown`.
- Each shard's status has its `unreplayed_payment_count`. If the region is opened while that is above 0, two things get `FAILED_PRECONDITION` on
  that shard: an unknown time-ordered ID from before the restore, and a refund of a payment from before the period's end. Any other unknown
  ID is new, so a retry of an unreplayed payment with such an ID pays again.
