# A paused witness blocked its node's configuration changes without a cause

**Found by** a model that did not write the code, by reading, and reproduced in a unit test.

**Symptom.** If a witness is paused while it holds the lock of the shared `cluster.json`, the host's node waits for that lock without end. Changes through it time out, and the file falls behind without an alarm.

**Cause.** The lock was a blocking `flock`.

**Fix.** A call gets a retryable error that names the lock just before its deadline, and after 5 s the node raises an alarm. It still adopts changes from its peers.

The first attempt gave a call only 400 ms. That caused `brief-config-lock-fails-command`, which a model that did not write the code found: a slow write of the witness made `token revoke` fail.

A call has 2 s, so a longer lock still failed the command, whatever its `--timeout`. The command now repeats the call until that timeout, if it needs the node's confirmation or no node has the change.

The node cannot store its peers' changes until the holder resumes or stops. A write without the lock could be overwritten by the holder's older one, which would undo a revocation in the file.

**Test.** `TestPausedHolderOfConfigurationLockIsReported` and `TestLockedFileDelaysAChangeUntilTheCommandsTimeout`.
