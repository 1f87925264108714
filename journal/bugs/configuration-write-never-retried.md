# A failed write of `cluster.json` is never repeated

- **Found by** a model that did not write the code, testing access and upgrades.
- **Symptom.** The file system was full for 2 s during a revocation. The alarm stayed, and after a restart without peers the node accepted the token.
- **Cause.** The poll recorded the file and the configuration as compared before it wrote, so later polls saw no change.
- **Fix.** A failed write clears that record, so each poll repeats it. The command also counted that node as confirmed, because it ran the new configuration; see `k25-revoke-exits-zero-unconfirmed`. It now waits for the write, so the reproduction, which needs a successful `token revoke` on a full disk, was rerun with that one expectation removed.
- **Test.** `TestFailedWriteOfTheFileIsRepeated`.
