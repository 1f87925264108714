# `token revoke` exits with 0 while a region accepts the token

- **Found by** reading the code; reproduced by a model that did not write the code, testing access and upgrades.
- **Symptom.** The command named three nodes that had not answered, and exited with 0. One of them confirmed a withdrawal with the token.
- **Cause.** The unconfirmed nodes were only logged. A node that had the revocation from a peer counted as confirmed before it had stored it, so a crash within 250 ms revived the token (`revocation-confirmed-before-stored`).
- **Fix.** Every node must store the change, or `token revoke`, `certificate revoke` and a restricting `cluster apply` exit with 1. A repeat for a name that the history lists as revoked checks again. That an unreachable node accepts the token is inherent. A model that did not write the fix then found that an address which leads to another node counted too (`revoke-trusts-other-node`), so the name is checked.
- **Test.** `TestAnotherNodesAnswerConfirmsNothing`, `TestConfigurationChangesOnBothSidesOfAPartitionMerge` and the deployment test, which asserted the exit status 0.
