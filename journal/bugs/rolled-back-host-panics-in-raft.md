# A rolled-back node panicked in Raft instead of quarantining its disk

**Found by** a model that did not write the code, testing disks.

**Symptom.** The third host was restored from a snapshot, and its equally old witness vouched for it. The leader's first heartbeat then committed past the end
of the log, for which etcd raft panics.

**Cause.** A running node processed the Raft messages of a peer whose answer was still missing, and those in the envelope with the exposing answer. It could also have
voted for such a peer.

**Fix.** It drops both, and asks a witness at once when that one starts. A heartbeat that commits past the log's end now makes the disk unusable, in case no record shows the rollback.

**Cost.** After a link to a peer comes up late, Raft traffic on it begins up to 250 ms later.

**Tests.** `TestRolledBackHostIgnoresRaftUntilItsPeersAnswer`, `TestHeartbeatPastTheLogFailsTheNode`.
