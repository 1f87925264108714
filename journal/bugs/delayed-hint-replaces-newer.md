# A late attempt of a hint replaced a newer one

Covers `delayed-hint-replaces-newer` and `stale-hint-overwrites-cancellation`.

**Found by** two models that did not write the code, pausing a node. A client abandoned a hint, repeated it elsewhere, and cancelled it. The paused node then
executed the first attempt, and the rights moved.

**Cause.** A hint has no ID, so no node could tell a late attempt from a new hint.

**Fix.** From cluster version 5, a hint takes two steps. The leader first answers with a fence, which is its shard's clock. It posts the hint only if it comes back
with a fence that is under a minute old, and the account has had no hint for that region since. Otherwise the hint [is ordered by its fence](concurrent-hints-time-out.md), or gets a new fence, which only a sender that still waits
will use. An expired hint is stored until it is a minute old, so that a cancellation is not forgotten.

The SDK takes both steps itself, so no delay of an attempt matters. For other clients the node does, and stops if the call has been cancelled or has timed out.
That covers every delay between nodes, and a paused node, which reads the cancellation together with the request. On real processes, a gRPC call that was cancelled while its node
was paused replaced the later hint in 1 of 2 runs before the fix, and in 0 of 4 after it.

**Failed attempts.** Rejecting a hint that had waited in the socket for longer than its timeout helped only JSON, and only after a long pause.
Ordering hints by a gateway's wall clock would drop valid ones when that is behind.

**Second fix.** A client without the header sends a hint, and gives up. The network delivers the request after a later hint, and the cancellation still later. The node then has
exactly the input of a new hint, so any fix needs either data from the client or a round trip to it. The node now makes that round trip, after it has the fence, with means that every client already has (`httpio/probe.go`).
Over HTTP/2 and gRPC it sends a PING, whose answer follows any earlier reset of the stream. Over HTTP/1.1 it sends the first byte of the status line and waits for TCP's acknowledgement, which a closed socket replaces with a reset.
This replaces the check of the wait in the socket.

| Rejected | Why |
| --- | --- |
| A required ID or fence in the request | Every program that sends hints without the SDK would break. |
| A redirect with the fence in its URL | `curl` without `-L` would print nothing and post nothing, and gRPC has no redirects. |
| `100 Continue` as the probe | HTTP/1.0 has none, and it relies on every client and proxy accepting one that it has not asked for. |

**Limit.** A proxy that ends the TCP connection answers the probe itself, except that PINGs pass a plain TCP proxy. A delay before the proxy is then covered only with the SDK or the header. On other systems than Linux, the node cannot see TCP's acknowledgements.

**Cost.** A hint takes one more round trip and quorum read. Over HTTP/1.1 the client's delayed acknowledgement can add 40 ms, and a hint that needs over nine fences gets a retryable error.

**Tests.** `TestLateAttemptOfAHintReplacesNoLaterHint`, `TestDelayedAttemptWithAFenceReplacesNoLaterHint`, `TestHintIsRepeatedWithItsFenceOnlyWhileItsCallLasts`,
`TestHintIsRepeatedWithEachFence`, `TestHintAtAPausedNodeReplacesNoLaterHint`, `TestHintOverHTTP1IsPostedOnlyIfItsClientIsStillThere` and `TestHintOverHTTP2IsPostedOnlyIfItsClientStillWaits`.
