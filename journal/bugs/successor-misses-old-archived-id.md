# A successor misses an ID that was archived below cluster version 5

- **Found by** reading the segment builder, while designing `retire-region`.
- **Symptom.** A region is retired. A retry of one of its payments takes effect again, if the successor archived that payment at cluster version 4 or below, and the ID was not
  time-ordered and on time. A refund of that payment is refused with `payment_not_found`.
- **Cause.** Those releases left the payments of other regions out of a segment's filter, unless their time finds them. The catalog does not say which release built a segment.
- **Still open.** A lookup that ignores the filters would read the index of every segment for each new ID. Rebuilding the filters needs a pass over the whole archive.
- **Tests.** An expected failure in `TestSuccessorFindsTheIDsInASegmentOfClusterVersion4`.
