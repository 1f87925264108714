# A node did not notice another volume at its data directory's path

**Found by** a model that did not write the code, by reading. A unit test reproduces the equal IDs; no volume was mounted.

**Symptom.** If a snapshot of the volume is mounted over the data directory of a running node, the node keeps writing to the hidden files. Its next start finds a rolled-back disk.

**Cause.** A file's ID was its inode number, which a snapshot keeps.

**Fix.** The ID includes the device, for the directory too. The node then treats its files as replaced, and copies or supersedes them.

**Test.** `TestFilesOnTwoDevicesHaveDifferentIDs`.
