# Two alarms never appear in the log

- **Found by** a model that did not write the code, testing access and upgrades.
- **Symptom.** `incompatible peers` was only in the status, so a witness could not report it.
- **Cause.** The text was built only for a status. The same held for a quarantine from before a restart.
- **Fix.** Both are logged when they begin.
- **Test.** `TestIncompatiblePeerIsLoggedOnce` and `TestExistingQuarantineIsLoggedAtTheStart`.
