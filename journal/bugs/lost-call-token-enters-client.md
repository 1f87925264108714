# The replacement of one call's lost token enters the client's

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** After one `ErrRestored` for a per-call token, every default read of the shared client waited for a cut-off region.
- **Cause.** The SDK merged the replacement in the error into its own token, whichever token the call had sent.
- **Fix.** It does so only if the call sent the client's token. That came with the fix of [write-hides-lost-token](write-hides-lost-token.md).
- **Test.** `TestReplacementOfACallsTokenStaysOutOfTheClients`.
