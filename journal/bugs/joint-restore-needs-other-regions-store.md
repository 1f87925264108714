# A joint restore on nodes needs the other regions' stores

- **Found by** a model that did not write the code, testing the [check of a directory store](restore-ignores-unmounted-store.md).
- **Symptom.** Each region had mounted its own `file://` store. `restore us eu --on-nodes` failed with "the store is not mounted", and named only `--full-history`, which loses the writes that only restore points have.
- **Cause.** One region's nodes build the shards of all restored regions, so they read every store. Before the check, they silently ignored the other region's restore points.
- **Open.** The error and the procedure now name the requirement. Reading a region's objects through its own workers would remove it, and was not tried.
- **Test.** `TestJointRestoreOnNodesThatReadOnlyTheirOwnStore`, which is expected to fail.
