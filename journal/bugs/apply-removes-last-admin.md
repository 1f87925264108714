# `cluster apply` removes the last admin token

- **Found by** a model that did not write the code, testing access and upgrades.
- **Symptom.** An edit of the only admin token's scope was applied, and no command worked afterwards.
- **Cause.** Both guards were only in `token revoke`.
- **Fix.** `CheckEdit` and `CheckRequest` reject the loss of the last admin token without an expiry, so files and the API are covered too. `cluster apply` also keeps its own token an admin. Two revocations on the two sides of a partition can still leave none.
- **Test.** `TestNoChangeRemovesTheLastAdminToken`.
