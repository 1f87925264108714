# A valid token was reported as lost after two restores

- **Found by** a model that did not write the code, testing the fixes of tokens. No release had it.
- **Symptom.** After a restore of all regions and a later one of `us`, the running nodes of `eu` rejected the token of every new write of `us`.
- **Cause.** The server checked tokens against the configuration of its start. A component with one more shift than that knew looked like one of a discarded history.
- **Fix.** It uses the running configuration.
- **Test.** `TestTokenFromAfterTheRestoreOfAnotherRegionIsKept`.
