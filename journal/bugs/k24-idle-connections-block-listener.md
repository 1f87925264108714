# Idle connections without a token block a listener

- **Found by** reading the code; reproduced by a model that did not write the code, testing access and clients.
- **Symptom.** With 16,384 idle connections, health probes and authenticated requests got no answer.
- **Cause.** `netutil.LimitListener` stopped accepting before any authentication.
- **Fix.** At the limit, both listeners evict the oldest connection that has never sent a valid token. A connection is safe for its first second: otherwise, when all others are authenticated, each new client would evict the one before it during its handshake. Holders of a valid token can still use up the limit.
- **Test.** `TestConnectionAtTheLimitEvictsOnlyUnauthenticatedOnes` and `TestValidTokenProtectsAGRPCConnection`.
