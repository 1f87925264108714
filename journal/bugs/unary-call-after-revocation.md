# A revoked token executes calls whose headers it sent earlier

- **Found by** a model that did not write the code, testing access and clients.
- **Symptom.** A client opened unary gRPC calls, waited until its token was revoked, and only then sent the messages. They withdrew money and added a token.
- **Cause.** The token was authenticated when the headers arrived, and later checks used the stored scope. JSON bodies, the call queue, later pages of `statement.csv` and the writes of a replay had the same gap.
- **Fix.** `checkToken` runs after the message is decoded, after the wait in the call queue, for each message of a stream and for each replayed write. It compares one pointer and the expiry, and hashes the secret again only after a change of the configuration. A replay that is interrupted this way gets `UNAVAILABLE`, since some of its writes have executed.
- **Test.** `TestMessageAfterRevocationIsRejectedByEveryMethod` and `TestTokenThatExpiresInTheCallQueueExecutesNothing`.
