# A crash during the installation of a restored disk left no data directory

- **Found by** a model that did not write the code, reading the restore. It was not shown on processes.
- **Symptom.** `restore-node` renamed the old disk, and then the new one. After a crash between the two, a repeated restore salvaged neither, and deleted the new one. It lost what only that disk had.
- **Cause.** The replacement was not atomic.
- **Fix.** The two directories are exchanged with `RENAME_EXCHANGE`, so the data directory is always one of them.
- **Rejected.** Finishing the installation at the next start could replace a disk that has run since.
- **Limit.** Outside Linux, and on a file system without that flag, it still takes two renames. Rename `NAME.fenced-TIME` back before a repeated restore there.
- **Test.** `TestDataDirectoryExistsThroughoutItsReplacement`.
