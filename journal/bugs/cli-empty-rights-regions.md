# `--rights-regions ""` selects the default

- **Found by** a model that did not write the code, testing the command line.
- **Symptom.** An unset shell variable opened the account with the default placement.
- **Cause.** The check for empty flags lacked lists.
- **Fix.** It covers them, and so also `restore --fence` and `--skip-node`.
- **Test.** `TestZeroFlagValueDoesNotSelectTheDefault`.
