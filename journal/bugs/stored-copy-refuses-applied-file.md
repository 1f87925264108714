# At cluster version 4, a node refused a file whose archive settings the cluster already ran

- **Found by** a model that did not write the code, testing a fix of [archive-settings-lost-in-merge](archive-settings-lost-in-merge.md).
- **Symptom.** A node that was down during a `cluster apply` did not start on that command's file. Nor did one whose file had been edited under `d572b19` after a rollback, so `cluster upgrade` failed.
- **Cause.** A starting node took every unstamped archive that differed from its stored copy for a new edit. Both files are unstamped too, and equal such an edit byte for byte.
- **Fix.** That check is undone. Only a running node rejects the edit, and accepts the file once its peers have the same settings.
- **Test.** `TestArchiveEditOfAFileNeedsVersion5`.
