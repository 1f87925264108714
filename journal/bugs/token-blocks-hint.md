# A consistency token blocked a placement hint

**Found by** a model that did not write the code, testing partitions. A hint with the token of an unreachable region timed out, and a deposit did not.

**Cause.** A hint took the path of a read, to wait for its account, and so waited for the token too.

**Fix.** It waits only for its account. That costs nothing.

**Test.** `TestHintDoesNotWaitForItsToken`.
