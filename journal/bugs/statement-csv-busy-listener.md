# `statement.csv` is cut off on a busy listener

- **Found by** a model that did not write the code, testing access and clients.
- **Symptom.** With 1,024 open connections, every download that took over 2 s was broken.
- **Cause.** On a busy listener, a timeout starts when the socket last received data. That was the same instant for all pages.
- **Fix.** The timeout of a later page starts when it is read.
- **Test.** `TestEachStatementPageHasItsOwnTimeoutOnABusyListener`.
