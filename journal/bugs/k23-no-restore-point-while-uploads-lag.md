# No restore point was written while uploads lagged

**Found** by a model that read the history of the tests: an end-to-end test had been made to wait for the uploads, because it got no restore point otherwise.

**Cause.** A restore point includes all history that is not uploaded, so it waited until that was small. With a store that is slower than the writes, it never is.

**Fix.** It still waits while the uploads catch up or have stopped. If the backlog has grown over two consecutive segments, a replica writes one whenever the uploads have passed its previous one.
The end-to-end test no longer waits.

**Cost.** A store that is too slow gets up to one more copy of the history from each follower.

**Tests.** `TestRestorePointsContinueWhileUploadsFallBehind`, `TestRestoreStartsAtRestorePoints`.
