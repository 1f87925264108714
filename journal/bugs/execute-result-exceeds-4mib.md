# Accounts with many freezes exceed 4 MiB (`execute-result-exceeds-4mib`, `batch-get-exceeds-4mib`)

- **Found by** a model that did not write the code, testing access and clients.
- **Symptom.** A default gRPC client lost its `Execute` stream, or could not read a `batchGet`, with an error that says to retry.
- **Cause.** The stream counted only the size of payments, and `batchGet` bounded only each shard's freezes.
- **Fix.** The stream counts the whole response. A `batchGet` above 4 MiB gets `INVALID_ARGUMENT`, with the advice to request fewer accounts, unless the client reads more: JSON, the SDK, or one that sends `Accept-Large-Response`. A first version rejected it for all clients, which broke reads that worked. The reproduction takes any error for the bug, so it was rerun with a copy that accepts this one, as its report does.
- **Test.** `TestResultsOfLargeAccountsFitTheDefaultReceiveLimit` and `TestBatchGetAboveTheDefaultReceiveLimitIsRejected`.
