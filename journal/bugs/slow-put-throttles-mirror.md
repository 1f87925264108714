# A store with slow writes kept the mirror behind the load

**Found by** a model that did not write the code, testing [the mirror's window](mirror-burst-delays-replication.md), of which it is a regression. With 1 s per PUT and 4,000 transfers per second, the replicas deleted
39 segments instead of 60, and made three times the GETs.

**Cause.** The window took the time of a PUT for queueing on the link, and so stayed at one part.

**Fix.** A reply states its time in the store, which the window ignores. That of a write also raises the timeout. The same run now deletes 60, and the lag on the narrow link reached 1.6 s.

**Cost.** One field in a reply.

**Test.** `TestWritesThatWaitForTheStoreKeepTheWindow`.
