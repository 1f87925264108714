# The SDK never returned to a gateway that had reported not_serving

**Found by** reading the code, in the search for [an unused gateway](starting-clients-avoid-one-gateway.md).

**Cause.** A gateway sends `not_serving` only in answers, and a client sent neither operations nor probes to one that had. So a client that reconnected before a restarted gateway knew a leader, or that got an answer while its region had none,
lost that gateway for the life of the stream.

**Fix.** The client probes it at the interval of its load comparisons, which keeps all clients' probes at about 30 a second. A message from the gateway at each change was not built: clients take any empty message for the answer to a probe.

**Test.** `TestClientReturnsToAGatewayThatServesAgain`.
