# `escrowdb node --recreate-after 0` did not start

**Found by** a model that did not write the code, following the upgrade steps.

**Cause.** The check that rejects zero flag values lacked this exception, and the one for `bench --random-id-share 0`.

**Fix.** Both accept 0. The documents prescribe no other zero or empty value but `dev --base-port 0`, which worked.

**Test.** `TestFlagWhoseHelpGivesZeroAMeaningAcceptsIt` compares the exceptions with the help texts of all commands.
