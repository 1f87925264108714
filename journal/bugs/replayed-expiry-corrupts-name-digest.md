# The replay's own refusals corrupted the name digest

- **Found by** a model that did not write the code, testing the [name digest](k01-accept-unreplayed-pays-twice.md). No release had it.
- **Symptom.** After a replay with an `unfunded` debit and `open --accept-unreplayed`, 16 of 200 retries paid twice.
- **Cause.** The replay expires a hold with an invented refusal, which the ledger removed from the digest although it had never been added. A bucket of two names then had the count 1, and its
  sum usually passed for a single name's hash.
- **Fix.** Each hash is summed together with a 32-bit check value, so a wrong removal leaves a bucket that proves nothing. The ledger also no longer removes those refusals.
- **Tests.** `TestRemovalOfAnAbsentNameHidesNoOtherName` and `TestInferredExpiryLeavesTheNameDigestUnchanged`.
