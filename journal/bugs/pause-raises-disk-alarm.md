# A pause of the process raised the alarm of a stalled disk

**Found by** a model that did not write the code, pausing nodes.

**Symptom.** After `SIGSTOP` and `SIGCONT`, a node with a healthy disk raised `the disk is stalled`.

**Cause.** A sync that was running at the pause counted the whole pause, if the event loop resumed before the disk thread.

**Fix.** After 500 ms without a turn, the second until a stall starts again. The node still declines leadership for 3 s.

**Test.** `TestPauseOfTheProcessIsNoStallOfItsDisk`.
