# Unfunded debits of one account made a replay time out

- **Found by** a model that did not write the code, testing `restore --fence`.
- **Symptom.** 100 lost debits of one account needed the rights of the fenced region. `replay` failed after 2 minutes, listed nothing, and never reached the later writes.
- **Cause.** Each debit waited 1.5 s for that region, the debits of an account run in sequence, and a batch of 1,000 writes has one timeout.
- **Fix.** A batch ends after 40 lost debits that run in sequence. While a region is fenced, a replayed debit does not wait for a peer that is silent already, since its refusal is not final.
- **Cost.** The replay of a hot account takes one more round trip to the region per 40 debits. Beside a region that is down but not fenced, each unfunded debit still takes 1.5 s.
- **Tests.** `TestRunLimitsTheDebitsOfOneAccountInABatch` and `TestReplayDoesNotWaitForTheRightsOfAFencedRegion`.
