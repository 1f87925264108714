# The token that a CLI write printed did not cover its `--consistency-token`

- **Found by** a model that did not write the code, testing the CLI.
- **Symptom.** A script stored the printed token instead of the one that it had passed, and its next read lacked the earlier write.
- **Cause.** The flag entered only the client's own token, and the SDK merges only a call's token into a response.
- **Fix.** Every write and `payment` pass the flag as the call's token.
- **Test.** `TestPrintedTokenCoversThePassedToken`.
- **Cost.** None.
