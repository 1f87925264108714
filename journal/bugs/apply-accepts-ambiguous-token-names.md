# `cluster apply` accepts ambiguous token names

- **Found by** a model that did not write the code, testing access.
- **Symptom.** A file could give two tokens one name, or put a newline into one. `token revoke` then revoked both, and `token list` showed a false row.
- **Cause.** Only `token create` checked names.
- **Fix.** `cluster apply` rejects a new name that is taken or has a control character. Existing names stay valid, since a merge can result in equal ones.
- **Test.** `TestApplyRejectsAnAmbiguousTokenName`.
