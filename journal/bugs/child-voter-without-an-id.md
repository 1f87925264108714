# The replicas of a child panicked at a split

- **Found by** the simulator, with `--split-shards --seed 60` at the time.
- **Symptom.** `panic: removed all voters` as the child's group started.
- **Cause.** The child was placed on the cluster's first node, which had not attached a replica. The parent's leader did not know that node's incarnation either, so it listed the Raft ID 0 as the first voter.
- **Fix.** It omits that ID. The child starts with its other two replicas, and its leader adds the third like any missing one.
- **Test.** `TestChildVotersOmitTheFirstNodeWhileItsIDIsUnknown`.
