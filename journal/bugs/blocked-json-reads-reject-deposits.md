# Reads that waited made an idle node reject deposits

**Found by** a model that did not write the code, testing partitions. 8,500 connections read with the token of an unreachable region, and over half of another
client's JSON deposits got 429. Two other such models showed the same with `Execute` streams, at the router's limit of 131,072 calls
(`blocked-stream-reads-reject-deposits`, `blocked-stream-reads-reject-writes`).

**Cause.** A read keeps one of the node's 8,192 slots for its whole timeout. The router exempts such calls from its limit, but the call queue did not.

**Fix.** While reads have over half of the slots, up to 1,024 writes need none. The router takes no read from three quarters of its limit on.
Reads in their first 600 ms also filled the adaptive limit on a slow node, so it now admits 128 writes whatever the reads take.
Failing such reads at once was not built: reads also wait for a shard without a leader.

**Cost.** Up to 1,024 more calls in flight. The router's admission still applies to them.

**Tests.** `TestBlockedReadsLeaveSlotsForWrites`, `TestReadsAtTheLimitAdmitALightLoadOfWrites` and `TestBlockedReadsLeaveCallsForWrites`.
