# Nodes without an archive logged failed requests to it

**Found** by a model that did not write the code, testing this release's fixes. Healthy nodes logged a warning every 10 s.

**Cause.** The fix of [full-store-destroys-restore-points](full-store-destroys-restore-points.md) read the headers of the restore points before it checked that there was one to write.

**Fix.** The check comes first. A position that has never been written also counts as no failure.

**Test.** `TestClusterWithoutAnArchiveSendsNoRequestToTheStore`.
