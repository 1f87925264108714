# A salvage skips a disk that it could read

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** Two scripts, in which the restore succeeded without the only copy of confirmed deposits.
  - `salvage-read-only-disk`: `salvage` copied nothing from a read-only mount.
  - `restore-node-ignores-quarantine`: `restore --on-nodes` did not look into `quarantine-*` directories.
- **Cause.** Files were opened for writing, since a salvage may rebuild an index, and the error counted as damage. Only the top of a data directory was read. Most errors were only logged.
- **Fix.** A read-only disk is salvaged from a temporary copy of its readable blocks. Each quarantined disk is a further source, and `salvage` names them. An error that an operator can fix stops the restore, and `report.json` lists every other loss.
- **Cost.** Space for that copy, beside the archive.
- **Test.** `TestSalvageReadsAReadOnlyDisk`, `TestRestoreSalvagesQuarantinedDisks`.
