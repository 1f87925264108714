# The search for a hub tried each dead node in turn

**Found by** a model that did not write the code. With 24 shards on 24 nodes, default reads returned 4.3 s after the loss of a zone, although the elections took 0.2 s.

**Cause.** A dead node leads no shard, so it ranked before every survivor. Each leader timed out on each dead node, and each timeout doubled the next.

**Fix.** From the second timeout in a row on, a leader probes the next candidates together, seven for each node that has stayed silent, and skips them until they acknowledge. The ranking is unchanged, so all leaders still end at one hub.
Three timeouts pass 136 dead nodes. Probing all at once would save one timeout, but an overloaded hub would then make every leader connect to every node of the region.

**Tests.** `TestSearchPassesManyDeadCandidatesInFewTimeouts` and `TestSearchEndsAtALiveCandidateThatLeadsNoShard`. The tester's script got its first read 0.2 s after the elections.

**Cost.** Up to 14 probes per leader at the second timeout in a row, and 119 at the third.
