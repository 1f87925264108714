# A peer without a leader counted as a partition

**Found** in the documents, and reproduced by a model that did not write the code. With two replicas of the peer down and every link up, a
covered debit got a final `rights_unavailable` after 5 s.

**Cause.** The answers of followers postponed the refusal for only 5 s, and a peer whose cuts had stopped counted as unreachable.

**Fix.** Only a peer of which no node answers causes the refusal. A silent peer's statuses also go to up to six nodes without a replica of the shard.
From cluster version 5, a status says which regions answer its sender, so an answer to a third region counts too. A debit that needs a peer that answers
but is stalled gets `UNAVAILABLE` after 1.5 s, even if another peer is silent. The link's state, which steers placement and forwarding, is unchanged.

A first version sent `UNAVAILABLE` at once when followers answered. That also happens for a moment at every heal, so it now takes 1.5 s of answers.

A later test stalled all disks of a peer and still got the refusal (`stalled-peer-disks-cause-refusal`), since a stalled node ignored every message.
It now acknowledges statuses and relays messages, which need no disk (`TestPeerWithStalledDisksCausesNoRefusal`).

**What remains.** A region whose processes are all down cannot be told from a partition, where the refusal is allowed. The reproduction's second
scenario did that. It was replaced by one that starts one node of the region, and allows no refusal from then on. A closed region still causes the refusal.

**Cost.** While any region has a shard without a leader, no region refuses for lack of funds on that shard; such debits get retryable errors.

**Tests.** `TestPeerWithoutALeaderCausesNoRefusal` and `TestPeerWithoutAnyReplicaOfTheShardCausesNoRefusal` replace
`TestPeerThatStaysWithoutALeaderBecomesUnreachable`, which asserted the bug. The simulator now excuses the refusal only while a region is silent. Its drawn faults are
too short to catch the planted bug `refuse_for_stalled_peer` (150 seeds), so every fourth seed ends with an outage of 12 s, which catches it.
