# A successor missed an ID that was archived below cluster version 5

- **Found by** reading the segment builder, while designing `retire-region`.
- **Symptom.** A region was retired. A retry of one of its payments took effect again, if the successor had archived that payment at cluster version 4 or below, and the ID was not
  time-ordered and on time. A refund of that payment was refused with `payment_not_found`.
- **Cause.** Those releases left the payments of other regions out of a segment's filter, unless their time finds them. The catalog did not say which release had built a segment.
- **Fix.** While the region drains, each leader of the successor checks its segments from below version 6, and the command refuses a successor with an omitted key. In a complete segment,
  the index entries are the filter keys plus the keys that their time finds, so the check counts the latter, and reads nothing of a segment that has none. Version 6 marks its segments in the catalog.
- **Rejected.** A lookup that ignores the filters would read the index of every old segment for each new ID with the retired prefix. Refusing every unmarked segment would refuse all clusters that began at version 5.
  Adding the keys needs a second filter on each replica, since the first takes segments only in order. That was not built, so such a cluster needs a successor that was added, or restored with `--full-history`.
- **`match_any_region`** uses the same filter, so it does not match such a payment either. That payment is older than the option, and the manual requires the option on every copy. Lookups and follow-ups ask the other regions.
- **Tests.** `TestFilterCheckFailsExactlyIfASegmentOfClusterVersion4MissesAnID`, `TestOnlyARegionThatFindsAllArchivedIDsBecomesASuccessor`.
