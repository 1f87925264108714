# An edit of a token fails calls that it allows

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** For 20 to 40 ms after a token was renamed or widened, the SDK ended its calls with `ErrUnauthorized`.
- **Cause.** All nodes ended the token's streams with `UNAUTHENTICATED` at once, which the SDK takes for a rejection of its credentials.
- **Fix.** A call whose secret is still valid ends with `UNAVAILABLE`. Its retry is checked against the new scope.
- **Test.** `TestEditOfAValidTokenEndsItsStreamWithARetryableError`.
