# In a partition, waiting reads of the Java client delayed its deposits

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** With over 32,768 reads that waited for a cut-off region, the median deposit took 292 ms instead of 10.
- **Cause.** A link sent every operation, so the reads filled the node's limit for the stream. Deposits and probes waited behind them.
- **Fix.** A link has at most 6,144 unanswered reads and queues the others, as in TypeScript.
- **Test.** `FailoverTest.blockedReadsLeaveRoomForWrites`. A first version with one deposit could pass without the fix, since that can overtake the reads of its own flush.
- **Cost.** A read beyond that limit waits in the client, within its own timeout.
