# `cluster apply` cannot be repeated

- **Found by** a model that did not write the code, testing the operator's commands.
- **Symptom.** After an exit with 1 for an unconfirmed node, every repetition failed with `version is 1, expected more than the running version 1`.
- **Cause.** The command checked the file as a new edit, although the cluster ran it already.
- **Fix.** A file that equals the running configuration only asks every node to confirm it, and exits with 1 unless all do. After a later change, the file is still rejected as outdated.
- **Test.** `TestRestrictionCanBeRepeatedUntilEveryNodeConfirms`.
