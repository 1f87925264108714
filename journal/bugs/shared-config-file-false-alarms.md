# A node and its witness overwrite their shared `cluster.json`

- **Found by** a model that did not write the code, testing access and upgrades.
- **Symptom.** During quick changes, one process replaced the file by an older configuration, and the other raised an alarm.
- **Cause.** Reading, comparing and writing were atomic only within one process.
- **Fix.** Both hold an `flock` on the directory for that sequence, and `ApplyConfiguration` merges the file before it writes. The lock alone left alarms for concurrent changes with equal versions. Such a file is accepted if it is byte for byte what a node writes, has other history, and contains the stored configuration.
- **Test.** `TestProcessesThatShareAFileKeepEachOthersChanges`.
