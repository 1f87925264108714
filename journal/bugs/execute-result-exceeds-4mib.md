# Accounts with many freezes exceed 4 MiB (`execute-result-exceeds-4mib`, `batch-get-exceeds-4mib`)

- **Found by** a model that did not write the code, testing access and clients.
- **Symptom.** A default gRPC client lost its `Execute` stream, or could not read a `batchGet`, with an error that says to retry.
- **Cause.** The stream counted only the size of payments, and `batchGet` bounded only each shard's freezes.
- **Fix.** The stream counts the whole response. A `batchGet` above 4 MiB gets `INVALID_ARGUMENT`, with the advice to request fewer accounts. Bounding the sum of the freezes instead would have rejected more requests that work.
- **Test.** `TestResultsOfLargeAccountsFitTheDefaultReceiveLimit` and `TestBatchGetAboveTheDefaultReceiveLimitIsRejected`.
