# A waiting read showed payments from after the revocation of its token

**Found by** a model that did not write the code, on real processes.

**Cause.** The last check of the token preceded the wait in the shard.

**Fix.** A read's token is checked again before its result leaves, also in a stream. A write or a hint keeps its result, since 401 would say that it was not executed.

**Test.** `TestReadThatWaitsBeyondARevocationGetsNoResult`. **Cost.** One comparison of pointers per read.
