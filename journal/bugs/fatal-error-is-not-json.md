# The error with which a node exited was not JSON

**Found by** a model that did not write the code, stopping nodes under load.

**Symptom.** A node's last line was `escrowdb: storage did not close within 2s`. The manual promises JSON lines, so a log collector could drop the one line that explains an exit.

**Cause.** `main` printed every command's error as text.

**Fix.** `node` logs the error of its run at level `ERROR`, and `main` does not print it again. The exit status is unchanged. A wrong flag or an unreadable `cluster.json` is still reported as text, before the log starts.

**Test.** `TestNodeLogsItsFatalErrorAsJSON`.
