# Canceled reads delay the SDK's deposits

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** In a partition, 20,000 canceled reads per second delayed the same client's deposits by 300 ms.
- **Cause.** A canceled read left the reads' share of the stream's window, although the node still held it. Further reads then filled the share of the writes.
- **Fix.** A read counts until its result arrives or its stream ends.
- **Test.** `TestCanceledReadsKeepTheirShareOfTheWindowUntilTheirResults`.
