# Resubmitting to a closed client overflows the stack

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** A callback that submitted the next operation crashed the application after `Close`.
- **Cause.** `Submit` called the callback itself for each immediate failure, so the loop was a recursion.
- **Fix.** Beyond 256 running failure callbacks, the next runs on a new goroutine.
- **Test.** `TestResubmittingToAClosedClientKeepsTheStackSmall`.
