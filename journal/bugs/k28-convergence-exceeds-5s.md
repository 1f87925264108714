# Convergence exceeds 5 s with many openings, or after the sender's election (open)

**Found** in the documents, and reproduced by a model that did not write the code. With 70,000 openings and 40 MB of deposits on a link of 40 Mbit/s, it took 9.5 s.
With the sender's leader killed during a net change on a link of 10 Mbit/s, it took 6 to 8 s. No balance was wrong.

**Cause.** One cut applies a net change's openings in one step, so a backlog with over 65,536 of them is replayed instead. A new leader's net change has another
range and ID than its predecessor's, so it is sent from its start.

**Not fixed.** Nothing was built. A higher limit would only move the miss, and lengthen that step. Several net changes in turn need every shard to adopt each before the next, and sums that
are kept ready in parts. Resuming needs replicas to encode identical bytes, which their sums, merged at different times, do not.

**Test.** `TestBacklogWithManyOpeningsConvergesInTime`, which is expected to fail. The election has none.
