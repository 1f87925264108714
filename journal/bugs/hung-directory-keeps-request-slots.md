# Requests that hung in a directory store blocked a moved archive

**Found** by a model that did not write the code, testing the archive. After 32 requests had hung, the node could not use an intact copy until its restart.

**Cause.** All URLs shared the 32 request slots, and one mutex that was held while a directory was opened.

**Fix.** Each URL has its own slots, and the opening holds no lock.

**Cost.** Up to 32 blocked threads per abandoned URL.

**Tests.** `TestHungRequestsDoNotBlockAMovedArchive`.
