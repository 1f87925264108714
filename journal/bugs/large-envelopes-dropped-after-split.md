# After a split, the parts of a large envelope lost their messages

**Found by** a model that did not write the code, first by reading and then on real processes: with 32 feed readers, a quarter of the reads timed out.

**Cause.** `splitEnvelope` repeats a list of header fields in each part. The list lacked `shard_count`, `region_count`, `committed_region_count` and `is_settled`. A part without a count stands for the
initial one, so a node that had split dropped its calls, replies and credits, and a node that had not yet split took them under the old shard numbers.
In the simulator, with envelopes of 512 bytes, the checker also reported wrong balances. Which of the two paths caused those was not isolated.

**Fix.** Every part has those fields. Reflection over the descriptor would need a list of exceptions instead, so the list stays, and a test compares it with the descriptor.

**Tests.** `TestEveryPartRepeatsEveryScalarFieldThatIsNoMessage` and `TestSplitEnvelopesAfterAChangeOfTheShardsOrRegions` fail without the fix. One seed in 13 now uses small envelopes.

**Cost.** At most 14 bytes per part of 4 MiB. Nodes of the previous release read the fields, and keep sending incomplete parts until they are upgraded.
