# A restore of all regions accepted a configuration that lacked a restore of its backup

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** `complete_until` followed a write that an earlier restore had lost, so the prescribed replay omitted it.
- **Cause.** A return to one backup's cut skipped the check of its restores. A backup also stored `cluster.json` after its manifest and its verification, so an interrupted one left an outdated file.
- **Fix.** The check runs for every source. A backup stores `cluster.json` once it has compared the restored streams, before its manifest names the restore.
- **Test.** `TestSourceFromAfterTheConfigurationIsAnError`. The script requires the outdated file, so it was rerun as a copy without that precondition.
