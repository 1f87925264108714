# A client with a record executed a write that the cluster rejects

Covers `record-repeat-executes-invalid-write`.

- **Found by** a model that did not write the code, testing the fix of `record-lacks-local-outcome-after-short-timeout`, which caused it. No release has it.
- **Symptom.** In a cluster of one region, a recorded `two_regions` write timed out. Its retry was rejected as invalid, which promises that nothing was executed, but the payment was confirmed.
- **Cause.** The repeat without the durability, which records the local outcome, also followed a timeout. That proves nothing about the write, and the durability was its only invalid field.
- **Fix.** After a timeout or a cancellation, all three clients send the repeat only once a status has shown a second region. Java and TypeScript have a status anyway. Go requests one when the first such write ends.
- **Rejected.** An `UNAVAILABLE` from the node would turn a clear error into a timeout. A lookup of the ID before the rejection races with the repeat.
- **Tests.** `TestRecordRepeatsNoTwoRegionsWriteInAClusterOfOneRegion`, Java's `RecordTest` and `outcomes.test.ts`. The scripted nodes of the earlier fix's tests now report two regions.
- **Cost.** One status request per Go client. Java and TypeScript send no repeat for a write that ends before their first status.
