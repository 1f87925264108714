# A `local_only` debit within the share was refused

**Found by** a model that did not write the code, testing partitions. A debit of 300 got `rights_unavailable` on a share of 720,000, while one of 1,000,000 waited.

**Cause.** The share is reserved for a large waiting debit. An ordinary debit waits behind that reserve, but a `local_only` one cannot wait, and was refused.

**Fix.** `GetReserve` is 0 for a `local_only` debit.

**Cost.** A stream of small `local_only` debits can delay a large one until its timeout.

**Test.** `TestLocalOnlyDebitIgnoresTheReserveOfAWaitingDebit`.
