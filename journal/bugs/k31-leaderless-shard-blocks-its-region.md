# One shard without a leader blocks its region's reads, refusals and replication (open)

**Found** in the documents, and reproduced by a model that did not write the code. While one shard has lost its quorum, the region's other shards answer no default read
of an account, refuse no debit, borrow no rights, and show their postings to no other region. Payments within local rights go on. No answer is wrong.

**Cause.** A transfer is confirmed once the payer's shard has committed it, so any shard may hold a confirmed credit to any account. A linearizable read, a refusal and
a cut therefore need an answer from every shard of the region.

**Not fixed.** Nothing was built. Leaving the silent shard out would lose its confirmed credits from reads, and cause false refusals. Confirming a transfer only after the payee's
shard has committed it would remove the dependency for reads, but adds a commit to every transfer, and makes transfers fail with the payee's shard.

Cuts need more: the silent shard may hold a confirmed debit whose credit another shard has already applied, so no later timestamp is closed. A cut would need one component per shard, with the
credits that each depends on. That changes every marker, report and token.

**Test.** `TestShardWithoutALeaderBlocksNoOtherShard`, whose three checks are expected to fail.
