# Waiting reads delay the same client's writes

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** With 40,000 reads waiting for a cut-off region, a deposit took 2 s.
- **Cause.** They filled the stream's window of 32,768 operations.
- **Fix.** Reads take at most three quarters of it, and the others wait in their own queue.
- **Test.** `TestBlockedReadsLeaveRoomForWrites` and `TestReadsBeyondTheirShareOfTheWindowComplete`.
