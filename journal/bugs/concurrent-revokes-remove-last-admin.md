# Two concurrent revocations leave no admin token

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** Two admins revoked each other at the same moment, and both commands exited with 0.
- **Cause.** Each checked only the configuration that it had fetched, and different nodes took different changes first.
- **Fix.** A change that limits an admin token goes first to the first node that answers, which checks under its lock and rejects the later one. Across a partition both still succeed, since a revocation must work there and is never undone. docs/security.md has the recovery.
- **Test.** `TestAdminRevocationThatTheFirstNodeRejectsReachesNoOther`.
