# `GetPayment` answers 404 for the token of a lost write

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** After a restore, the lookup of a lost deposit with its own token said that it never happened.
- **Cause.** Every request with a payment ID counted as a write, whose token is not checked.
- **Fix.** Only writes are exempt.
- **Test.** `TestPaymentLookupWithALostTokenFails`.
