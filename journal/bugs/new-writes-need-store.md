# The archive's filter had false hits for shared names, and missed other regions' old payments

This also covers `repeat-of-archived-write-pays-twice`.

- **Found by** models that did not write the code: one imported accounts with the store down, and one upgraded from `d572b19` and repeated an archived deposit.
- **Symptom.** 3% of new openings got 503 at 664,000 accounts, as did deposits with one ID on many accounts. And a repeat with `match_any_region` paid again, without a duplicate, if its first copy was archived below cluster version 5.
- **Cause.** The key of a payment has only 24 bits of its account's ID, so the writes with one name share 2^24 keys. Segments from below version 5 have no filter keys for other regions' payments, and `FindMatch` took a miss as proof.
- **Fix.** From version 7, a segment's filter keys also hash the account's number, or for a refusal its whole ID. Its index and the local one keep the narrow keys, which the state machine computes from a row alone.
  For earlier segments, each replica derives the wide keys from the postings, into a second filter. Until that covers a segment, lookups use its narrow keys. Until it covers all segments from below version 6,
  a deposit, withdrawal or transfer with the option that finds no copy asks each owner, whose answer is a part of the command's evidence.
- **Rejected.** Replacing the first filter: a replica could not lead until it had read the whole archive. Skipping the lookup of openings only: payments with a shared ID would still fail.
- **What failed.** The first version hashed the ID of every account, which needs only one probe. After a split, each half removes the IDs of the other's accounts. When it rebuilt a damaged segment that both share, it wrote
  keys that the other half did not find, and a void was refused with `hold_not_found`. A seed with a split and an archive showed that. A segment's bytes must follow from its postings and the rows alone.
- **Cost.** Two probes of the filter instead of one on the leader, for an ID that is not time-ordered. Each replica, also a later one with an empty disk, reads the postings of the earlier segments once, and stores their keys twice. Time was not measured.
- **Left.** `retire-region` still rejects a successor whose segments omit keys, since it does not know that all its replicas have the second filter.
- **Tests.** `TestNewWritesNeedNoStoreWhereAnotherAccountHasArchivedTheirName`, with segments of versions 6 and 7, and `rebuilt_filter_test.go`. Each has a planted bug. `TestSegmentHasTheSameBytesAfterASplit` covers the first version's failure.
