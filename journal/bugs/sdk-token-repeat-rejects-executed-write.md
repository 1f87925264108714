# An SDK write with `WithConsistencyToken` debited the account and returned `ErrInvalid`

- **Found by** a model that did not write the code, testing the fixes of [write-hides-lost-token](write-hides-lost-token.md), which caused it.
- **Symptom.** After a restore of all regions and a rollback to `d572b19`, the nodes reject a token with a history ID. Every write with that token, or of a client that held it, was executed and reported as not executed.
- **Cause.** The SDK sends such a write without a token, and repeats it so that a node merges the token. It passed on the rejection of that repetition.
- **Fix.** No error of a repetition means "not executed". If the client's own token is rejected, the write returns its outcome. If the call's is, it returns an unknown outcome that names the cause, since its response can cover no such token.
- **Test.** `TestRejectedTokenOfARepetitionDeniesNoExecutedWrite`.
