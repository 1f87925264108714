# A write replaces the lost component of its consistency token

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** A client whose first call after a restore is a write in the restored region gets a valid token back, and is never told that its earlier write may be lost.
- **Cause.** A token has one component per region, and the new write's is higher.
- **Open.** Three fixes were worked through, and each is worse. Returning the lost component leaves the new write uncovered once the client takes the replacement, so it could miss its own write. Encoding the new timestamp inside the gap avoids that, but a client that only writes would then hand out failing tokens for ever, also after the replay has brought everything back. Rejecting the write breaks the promise that deposits are accepted. The returned token does cover the replay, which precedes the opening.
- **Test.** `TestWriteKeepsTheLostComponentOfItsToken`, which is expected to fail.
