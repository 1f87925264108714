# `cluster replace` removed a witness before the new one ran

**Found by** a model that did not write the code, by reading, and reproduced in a unit test.

**Symptom.** The command reported a healthy region although the new witness had never started. A cut-off region could then not restart one node while another was down.

**Cause.** It waited for the new node's status, and a witness has no API.

**Fix.** It waits until a node of the region is connected to the new witness.

**Test.** `TestWaitForNodeWaitsUntilWitnessIsConnected`.
