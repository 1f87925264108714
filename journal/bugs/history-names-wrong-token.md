# The history attributes a change to the token that relayed it

- **Found by** a model that did not write the code, testing access.
- **Symptom.** During a partition, one region listed a token as created by the operator whose later, unrelated command had carried it there.
- **Cause.** A node records every difference under the caller's token, since it cannot trust a history that a client sends.
- **Fix.** If that history has the change, the record takes its author, and says which token relayed it, until the original arrives. So a forged history hides nobody.
- **Test.** `TestRelayedChangeIsNotAttributedToItsCarrier`.
