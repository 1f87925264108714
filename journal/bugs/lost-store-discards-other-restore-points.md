# In a joint restore, one lost store cost the restore points of the intact one

- **Found by** a model that did not write the code, testing the [check of a store](restore-ignores-unmounted-store.md), which caused it.
- **Symptom.** Two regions and the store of one were lost. The restore stopped at that store, and advised `--full-history`. With it, the restore exited with 0, and kept none of about 2,600 deposits that only the other store had.
- **Cause.** The flag applies to all stores. Nothing said how to do without just one.
- **Fix.** With several regions, the error and the docs say to mark an empty store, which passes the check, and the error no longer names the flag. The same case then keeps 2,639 deposits. The flag's help says what it loses.
- **Test.** `TestJointRestoreWithOneLostStoreUsesTheOther`.
