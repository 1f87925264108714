# A failed output hides a confirmed payment

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** With a full disk behind standard output, `withdraw` exited with 1 and printed no ID, so a repeat paid twice.
- **Cause.** Only the output error was returned.
- **Fix.** The error names the ID and the status. A closed pipe takes the same path.
- **Test.** `TestFailedOutputNamesTheConfirmedPayment`.
